/** The catalog of nodes, cells, broker slots and rooms, of which every role holds a copy. */
package com.stagecast.relay.core.catalog;

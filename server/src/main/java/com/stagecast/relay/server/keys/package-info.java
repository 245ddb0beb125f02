/** Issues, stores and replaces a cluster's keys and certificates. */
package com.stagecast.relay.server.keys;

/** Keeps a copy of the rooms' counts of listeners on another node, for work that follows the changes. */
package com.stagecast.relay.control.counts;

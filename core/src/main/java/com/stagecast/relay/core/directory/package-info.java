/** The messages that a cell's directory exchanges with other roles. */
package com.stagecast.relay.core.directory;

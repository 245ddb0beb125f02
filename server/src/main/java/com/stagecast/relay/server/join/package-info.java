/** Join tokens, and both ends of the call that enrols a voice server with one. */
package com.stagecast.relay.server.join;

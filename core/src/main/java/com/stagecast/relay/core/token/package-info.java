/** Mints and checks the tokens that let a client into a room. */
package com.stagecast.relay.core.token;

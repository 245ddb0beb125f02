/** The messages between a speaker and a broker, and the rules that both ends share. */
package com.stagecast.relay.protocol.speak;

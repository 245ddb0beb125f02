/** Measures how busy the server and its network are, and decides how much to bundle or shed. */
package com.stagecast.relay.media.voice.load;

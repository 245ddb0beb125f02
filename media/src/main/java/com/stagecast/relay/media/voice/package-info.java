/** The voice server, which is assembled here from the parts in the packages below. */
package com.stagecast.relay.media.voice;

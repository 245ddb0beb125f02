/** Decides who gets a seat, and when the others should come back. */
package com.stagecast.relay.media.voice.admission;

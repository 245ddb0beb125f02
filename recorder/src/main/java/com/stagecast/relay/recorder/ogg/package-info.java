/** Reads and writes Ogg Opus, and lays frames out in time. */
package com.stagecast.relay.recorder.ogg;

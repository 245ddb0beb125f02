/** A recorder's copy of a recording, as it lies in the store until the file is made. */
package com.stagecast.relay.recorder.piece;

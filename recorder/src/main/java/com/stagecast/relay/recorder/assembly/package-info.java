/** Makes a recording's file and index from its recorders' copies. */
package com.stagecast.relay.recorder.assembly;

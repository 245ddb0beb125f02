/** Tests of recording, with and without faults. */
package com.stagecast.relay.system.recording;

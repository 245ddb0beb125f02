/** What brokers and bridges tell recorders, so that a file can be proved whole by its sequence numbers. */
package com.stagecast.relay.media.recording;

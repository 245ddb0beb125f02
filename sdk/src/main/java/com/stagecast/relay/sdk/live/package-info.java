/** Dates live sound that comes with no capture time: from a pipe, by RTP, or from a device that has no clock. */
package com.stagecast.relay.sdk.live;

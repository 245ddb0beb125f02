/** What brokers, bridges and voice servers keep of a room's messages. */
package com.stagecast.relay.media.message;

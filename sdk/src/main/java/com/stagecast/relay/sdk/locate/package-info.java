/** How a client asks doors the way into its room. */
package com.stagecast.relay.sdk.locate;

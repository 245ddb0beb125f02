/** A listener: how it joins a room, plays its frames in order and in time, and keeps hearing while servers fail. */
package com.stagecast.relay.sdk.listen;

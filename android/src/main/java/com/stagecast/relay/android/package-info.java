/** The player and the microphone on Android: start with {@code RoomService} or {@code PhoneMicrophone}. */
package com.stagecast.relay.android;

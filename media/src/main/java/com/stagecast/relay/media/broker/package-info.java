/** The broker: it admits the floor holder's frames and sends one copy to each cell that wants them. */
package com.stagecast.relay.media.broker;

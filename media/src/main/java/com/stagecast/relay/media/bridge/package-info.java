/** The bridge, which brings one lane's frames into a cell. */
package com.stagecast.relay.media.bridge;

/** Where translated code and C call each other. None of it runs on a JVM. {@code src/bridge.h} is the other side. */
package com.stagecast.relay.clib.bridge;

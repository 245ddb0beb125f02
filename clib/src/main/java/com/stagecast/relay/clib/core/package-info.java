/** The C library's logic: the SDK and the player behind one call in and one call out. It also runs on a JVM, where tests compare it. */
package com.stagecast.relay.clib.core;

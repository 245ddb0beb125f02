/** Translates the core to C with TeaVM, and mends what TeaVM gets wrong. */
package com.stagecast.relay.clib.translate;

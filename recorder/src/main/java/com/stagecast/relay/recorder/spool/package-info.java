/** Keeps a recorder's notes on its own disk until the store has them. */
package com.stagecast.relay.recorder.spool;

/** The commands {@code speak} and {@code listen}. */
package com.stagecast.relay.cli.audio;

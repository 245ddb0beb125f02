/** The commands {@code drill} and {@code demo}. */
package com.stagecast.relay.drill.cli;

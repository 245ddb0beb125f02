/** The entry point of the {@code stagecast} command, and what its subcommands share. */
package com.stagecast.relay.cli;

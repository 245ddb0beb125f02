/** The subcommands of {@code bench}. */
package com.stagecast.relay.drill.cli.bench;

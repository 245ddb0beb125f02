/** The subcommands of {@code bench}. */
package com.stagecast.relay.bench.cli;

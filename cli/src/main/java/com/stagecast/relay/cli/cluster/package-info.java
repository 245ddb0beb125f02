/** Commands that lay out a cluster, manage its keys, and start and stop its nodes. */
package com.stagecast.relay.cli.cluster;

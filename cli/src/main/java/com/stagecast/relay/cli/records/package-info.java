/** Commands that inspect, back up, restore and recover the Raft groups. */
package com.stagecast.relay.cli.records;

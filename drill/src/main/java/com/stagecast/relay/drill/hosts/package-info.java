/** Plans a drill for many hosts, runs each host's part, and merges their records. */
package com.stagecast.relay.drill.hosts;

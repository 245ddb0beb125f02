/** What a scenario and its seed fix before a run starts. */
package com.stagecast.relay.drill.programme;

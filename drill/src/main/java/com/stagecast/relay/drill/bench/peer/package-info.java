/** What the fan-out is compared with: Mumble, and a bare sending loop. */
package com.stagecast.relay.drill.bench.peer;

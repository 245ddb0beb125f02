/** What the fan-out is compared with: Mumble, and a bare sending loop. */
package com.stagecast.relay.bench.peer;

/** What a drill needs from a cluster, real or simulated, and the models of clients' links. */
package com.stagecast.relay.drill.rig;

/** Gives a drill cores and network namespaces of its own. */
package com.stagecast.relay.drill.isolation;

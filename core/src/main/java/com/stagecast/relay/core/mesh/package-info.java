/** Secure links between nodes, and the catalog and the cluster's clock that travel over them. */
package com.stagecast.relay.core.mesh;

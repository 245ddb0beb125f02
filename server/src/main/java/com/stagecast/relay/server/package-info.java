/** The cluster's folder. The packages below this one configure and assemble a node. */
package com.stagecast.relay.server;

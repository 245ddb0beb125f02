/** Tests of native listeners: joins, failover, bad links and overload. */
package com.stagecast.relay.system.listen;

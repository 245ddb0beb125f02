/** Tests with clients and nodes that lie, flood or send malformed input. */
package com.stagecast.relay.system.hostile;

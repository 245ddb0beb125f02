/** Lists the voice servers that come with a join token, and forgets them once they have gone. */
package com.stagecast.relay.control.registry.fleet;

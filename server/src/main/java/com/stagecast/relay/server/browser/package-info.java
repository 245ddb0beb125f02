/** Simulated browsers, for a node's warm-up and for drills. They listen by WHEP, or as the browser client does. */
package com.stagecast.relay.server.browser;

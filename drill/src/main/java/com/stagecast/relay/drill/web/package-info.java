/** Simulated browsers, which listen by WHEP or WebSocket. */
package com.stagecast.relay.drill.web;

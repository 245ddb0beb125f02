/** Carries many simulated clients' datagrams between hosts, packed into trunks. */
package com.stagecast.relay.drill.access;

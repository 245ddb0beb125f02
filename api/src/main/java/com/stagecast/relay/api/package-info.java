/** The registry's HTTPS API: its server, the console's page, and a Java client for backends. */
package com.stagecast.relay.api;

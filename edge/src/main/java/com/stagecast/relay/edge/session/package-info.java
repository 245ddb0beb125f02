/** What all of an edge's sessions share: credentials, names, requests and timers. */
package com.stagecast.relay.edge.session;

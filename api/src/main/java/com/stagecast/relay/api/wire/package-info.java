/** The API's endpoints and their JSON, which the server and the client share. */
package com.stagecast.relay.api.wire;

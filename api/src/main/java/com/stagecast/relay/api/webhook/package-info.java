/** Signs events and posts them to webhooks. */
package com.stagecast.relay.api.webhook;

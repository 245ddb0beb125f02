/** The Java client: start with {@code Listener} or {@code Speaker}. */
package com.stagecast.relay.sdk;

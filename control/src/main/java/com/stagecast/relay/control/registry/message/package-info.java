/** A backend's messages, from the registry's log to their rooms' brokers. */
package com.stagecast.relay.control.registry.message;

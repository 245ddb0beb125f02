/** Tests of the messages that a backend sends through the registry. */
package com.stagecast.relay.system.backend;

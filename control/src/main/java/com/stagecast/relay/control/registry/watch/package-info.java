/** What a member hears from brokers and cells, on which the registry's other jobs act. */
package com.stagecast.relay.control.registry.watch;

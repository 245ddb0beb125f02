/** The registry's replicated state, the rules that change it, and its stored formats. */
package com.stagecast.relay.control.registry.state;

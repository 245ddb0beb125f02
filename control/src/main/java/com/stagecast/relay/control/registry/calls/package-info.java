/** Takes or refuses the API's calls, and answers each once it has been applied and confirmed. */
package com.stagecast.relay.control.registry.calls;

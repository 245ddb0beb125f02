/** The requests that the registry takes and the answers that it gives, in process or over HTTPS. */
package com.stagecast.relay.control.ops;

/** The queue in which joins wait, and which decides whom an overloaded server turns away. */
package com.stagecast.relay.core.admit;

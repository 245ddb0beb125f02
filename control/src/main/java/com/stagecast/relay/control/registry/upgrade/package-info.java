/** Which builds the nodes run, and whether a level may be raised. */
package com.stagecast.relay.control.registry.upgrade;

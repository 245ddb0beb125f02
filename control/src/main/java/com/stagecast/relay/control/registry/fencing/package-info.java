/** Leases and barriers, which make sure that a speaker who has lost the floor is heard nowhere. */
package com.stagecast.relay.control.registry.fencing;

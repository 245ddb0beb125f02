/** Checks that the manual's links lead somewhere, and that its commands work. */
package com.stagecast.relay.system.manual;

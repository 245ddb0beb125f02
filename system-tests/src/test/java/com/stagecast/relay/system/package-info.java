/** Checks of the whole code base. The packages below this one test several roles together. */
package com.stagecast.relay.system;

/** Levels, which let two builds work together during an upgrade. */
package com.stagecast.relay.core.level;

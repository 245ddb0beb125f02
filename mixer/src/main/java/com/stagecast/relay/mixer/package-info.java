/** Mixes the voices of a stage into the one stream that holds its room's floor. */
package com.stagecast.relay.mixer;

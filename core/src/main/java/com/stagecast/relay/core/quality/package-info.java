/** Sums of what listeners report, which voice servers make, directories add up for their cell, and the registry shows. */
package com.stagecast.relay.core.quality;

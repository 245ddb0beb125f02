/** The way of reactions from voice servers up both lanes, and of their totals down again. */
package com.stagecast.relay.media.reactions;

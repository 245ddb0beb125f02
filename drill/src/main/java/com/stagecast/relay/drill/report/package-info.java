/** Writes a drill's report as text, JSON and a plot. */
package com.stagecast.relay.drill.report;

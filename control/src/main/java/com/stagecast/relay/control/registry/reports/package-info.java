/** Answers to reads: lists, presence, events, overviews and diagnoses. */
package com.stagecast.relay.control.registry.reports;

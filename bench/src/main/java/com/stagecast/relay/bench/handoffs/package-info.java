/** The benchmark of hand-offs: a real cluster, talking rooms, and a backend that moves their floors. */
package com.stagecast.relay.bench.handoffs;

package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.session.Courier;
import com.stagecast.relay.protocol.env.Env;

/** A thread that encrypts and sends for some cohorts. Only that thread may use the port. */
public record Transmitter(Env port, Courier courier) {}

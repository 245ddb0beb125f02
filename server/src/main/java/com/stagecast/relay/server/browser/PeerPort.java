package com.stagecast.relay.server.browser;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The UDP port of one peer connection.
 *
 * @param heldNs how long ago the datagram at hand reached this host
 */
public record PeerPort(Env env, Consumer<Machine> start, LongSupplier heldNs, Runnable close) {}

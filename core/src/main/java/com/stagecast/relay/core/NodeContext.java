package com.stagecast.relay.core;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Identity;
import java.util.List;

/**
 * What a role is started with.
 *
 * @param cellKey a secret of this node's cell; empty outside cells
 * @param coreKey a secret of the registry and the brokers, which no cell has; empty on other nodes
 * @param seeds the nodes of the cluster file, this one among them
 */
public record NodeContext(
        Env env, Node self, Identity identity, byte[] cellKey, byte[] coreKey, List<Node> seeds, Tokens tokens) {}

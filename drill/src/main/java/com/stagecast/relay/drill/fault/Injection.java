package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import java.util.List;

/**
 * A fault in progress.
 *
 * @param victims the nodes that it hit; empty if it missed, which the rig lists among its troubles
 * @param failedCells cells that it put out of service, whose listeners are judged by how soon they rejoin
 * @param tookMajority whether it took the registry, or a directory outside those cells, below its majority
 */
public record Injection(List<Node> victims, List<String> failedCells, boolean tookMajority, Runnable undo) {}

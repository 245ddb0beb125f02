package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Webhooks;
import com.stagecast.relay.core.log.ReplicatedLog;
import java.util.List;

/** The events that webhooks have yet to take. It is for the registry's thread, and waits for no commit. */
public final class Outbox {
    private static final int MAX_EVENTS_PER_POST = 100;

    private final RegistryState state;
    private final ReplicatedLog log;
    private final Reads reads;
    private final Proposer proposer;

    public Outbox(RegistryState state, ReplicatedLog log, Reads reads, Proposer proposer) {
        this.state = state;
        this.log = log;
        this.reads = reads;
        this.proposer = proposer;
    }

    /** Those that this member sends to: all that are enabled while it leads, and otherwise none. */
    public List<Read.Webhook> webhooks() {
        return log.isLeader()
                ? reads.webhooks().webhooks().stream()
                        .filter(hook -> !hook.disabled())
                        .toList()
                : List.of();
    }

    /** All that a post must be signed with, so that its receiver can change secrets at any time between two cluster keys. */
    public List<String> secrets(String webhook) {
        return state.webhooks().all().stream()
                .filter(hook -> hook.name().equals(webhook))
                .flatMap(hook -> reads.secrets(hook).stream())
                .toList();
    }

    /** The same on every member, and however many events follow, until it is delivered. */
    public Read.EventPage nextPage(String webhook) {
        Webhooks.Hook hook = state.webhooks().named(webhook);
        return state.events().after("", hook.delivered(), hook.pageEvents());
    }

    /** If this is lost with the leader, the next one is told the same by the receiver. */
    public void onGone(Read.Webhook hook) {
        proposer.propose(new Command.DisableWebhook(hook.name(), hook.url()));
    }

    /** If this is lost with the leader, the next one sends the events again. */
    public void onDelivered(String webhook, long lastEvent) {
        int waiting = state.events()
                .after("", lastEvent, MAX_EVENTS_PER_POST)
                .events()
                .size();
        proposer.propose(new Command.TurnPage(webhook, lastEvent, Math.max(1, waiting)));
    }
}

package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.message.BackendMessage;
import com.stagecast.relay.core.message.Handover;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Takes backends' messages from the members of the registry, puts them on this machine's clock, and says which it lacks. */
final class BackendIntake {
    private final Env env;
    private final Mesh mesh;
    private final BrokerMessages messages;
    private final Batches answers = new Batches(Topic.MESSAGES);

    BackendIntake(Env env, Mesh mesh, BrokerMessages messages) {
        this.env = env;
        this.mesh = mesh;
        this.messages = messages;
    }

    void onMessage(Link from, Reader in) {
        while (in.remaining() > 0) {
            switch (Handover.read(in)) {
                case Handover.Copy copy
                when from.role() == Role.REGISTRY -> {
                    var _ = messages.offer(copy.room(), localised(copy)); // the next check finds what was refused
                }
                case Handover.Check check when from.role() == Role.REGISTRY -> onCheck(from, check);
                default -> throw new MalformedException("not the registry's handover of messages");
            }
        }
        answers.flush();
    }

    private void onCheck(Link from, Handover.Check check) {
        if (mesh.catalog().version() < check.since()) {
            return;
        }
        MessageSender sender = MessageSender.backend(check.series());
        messages.settle(check.room(), sender, check.last(), check.retained());
        List<Long> lacking = Stream.concat(
                        check.retained().stream(),
                        LongStream.rangeClosed(check.firstLive(), check.last()).boxed())
                .distinct()
                .filter(number -> !messages.has(check.room(), sender, number))
                .limit(Handover.MOST_LACKING)
                .toList();
        answers.add(
                from,
                out -> Handover.write(
                        out, new Handover.Lacking(check.room(), check.series(), check.since(), check.last(), lacking)));
    }

    private RoomMessage localised(Handover.Copy copy) {
        BackendMessage message = copy.message();
        long epochNs = env.nowNs() - mesh.clock().checkedWallMs() * Timing.MS;
        return new RoomMessage(
                MessageSender.backend(copy.series()),
                message.number(),
                Math.min(env.nowNs(), epochNs + message.sentAtMs() * Timing.MS),
                message.captureAtMs() == 0 ? RoomMessage.NO_CAPTURE : epochNs + message.captureAtMs() * Timing.MS,
                message.topic(),
                message.data(),
                message.retain());
    }
}

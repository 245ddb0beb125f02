package com.stagecast.relay.core.source;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.mesh.RegistryDistance;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.Consumer;

/** A checkpoint, and whose it is. A broker sends the newest that it has, and the registry answers with that in its log. */
public record SpeakerCheckpoint(long room, String speaker, Checkpoint checkpoint) {
    private static final int SENDS_AT_ONCE = 20;

    public static void write(Writer out, SpeakerCheckpoint each) {
        each.checkpoint.write(out.varint(each.room).text(each.speaker));
    }

    public static SpeakerCheckpoint read(Reader in) {
        return new SpeakerCheckpoint(in.varint(), in.text(), Checkpoint.read(in));
    }

    /** How often a sender may send. A few go at once, and a stream of them shares datagrams, since it is a hand-off's least urgent. */
    public static Allowance.Rate pace(RegistryDistance distance, long atLeastNs) {
        long everyNs = Math.max(atLeastNs, 2 * distance.gatherNs(0));
        return new Allowance.Rate(everyNs, SENDS_AT_ONCE * everyNs);
    }

    /** Packs them into as few messages as will hold them. */
    public static void send(List<SpeakerCheckpoint> all, Consumer<Writer> to) {
        Writer out = new Writer().choice(Topic.CHECKPOINTS);
        for (SpeakerCheckpoint each : all) {
            int before = out.length();
            write(out, each);
            if (out.length() > Datagram.MAX_MESSAGE_BYTES) {
                to.accept(out.truncate(before));
                write(out.clear().choice(Topic.CHECKPOINTS), each);
            }
        }
        to.accept(out);
    }
}

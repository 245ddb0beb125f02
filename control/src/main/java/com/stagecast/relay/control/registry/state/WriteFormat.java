package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.RoomInfo.Handoff;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.ops.Write.Target;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** How a {@link Write} is kept in the log. */
final class WriteFormat {
    private WriteFormat() {}

    static void write(Writer out, Write<?> write) {
        switch (write) {
            case Write.CreateRoom w
            when !w.reactions().isEmpty() ->
                write(out.u8(60).list(w.reactions(), Writer::text), w.withReactions(List.of()));
            case Write.LowerHands w -> out.u8(61).text(w.room()).text(w.participant());
            case Write.CreateRoom w ->
                (w.hasOptions()
                                ? out.u8(150)
                                        .bool(w.record())
                                        .varint(w.emptyTimeoutS())
                                        .varint(w.maxListeners())
                                : out)
                        .u8(w.tier() == Tier.MAIN ? 120 : 1)
                        .text(w.room())
                        .list(w.cells(), Writer::text)
                        .choice(w.handoff())
                        .text(w.region());
            case Write.EndRoom w
            when w.expectedId() == Write.EndRoom.ANY_ID -> out.u8(2).text(w.room());
            case Write.EndRoom w -> out.u8(15).text(w.room()).varint(w.expectedId());
            case Write.StartRecording w ->
                expecting(out, w.expectedRevision()).u8(151).text(w.room());
            case Write.StopRecording w ->
                expecting(out, w.expectedRevision()).u8(152).text(w.room());
            case Write.AssignCells w -> out.u8(3).text(w.room()).list(w.cells(), Writer::text);
            case Write.GrantFloor w
            when w.cueMs() > 0 ->
                expecting(out, w.expectedRevision())
                        .u8(140)
                        .text(w.room())
                        .text(w.speaker())
                        .u64(w.expectedGrant())
                        .varint(w.cueMs());
            case Write.GrantFloor w ->
                expecting(out, w.expectedRevision())
                        .u8(4)
                        .text(w.room())
                        .text(w.speaker())
                        .u64(w.expectedGrant());
            case Write.SetStage w ->
                expecting(out, w.expectedRevision())
                        .u8(160)
                        .text(w.room())
                        .list(
                                w.voices(),
                                (to, voice) -> to.text(voice.participant())
                                        .u8(voice.gainDb() & 0xff)
                                        .bool(voice.muted()))
                        .u64(w.expectedGrant());
            case Write.RevokeFloor w ->
                expecting(out, w.expectedRevision()).u8(5).text(w.room()).u64(w.expectedGrant());
            case Write.RemoveParticipant w -> out.u8(6).text(w.room()).text(w.participant());
            case Write.SendMessage w ->
                out.u8(200)
                        .text(w.room())
                        .text(w.topic())
                        .bytes(w.data())
                        .varint(w.captureAtMs())
                        .bool(w.retain());
            case Write.PutNode w -> Entry.write(out.u8(7), w.node());
            case Write.RemoveNode w -> out.u8(8).text(w.name());
            case Write.PutCell w -> out.u8(9).text(w.name()).varint(w.weight());
            case Write.RemoveCell w -> out.u8(10).text(w.name());
            case Write.Drain w ->
                expecting(out, w.expectedRevision())
                        .u8(w.force() ? 16 : 11)
                        .choice(w.target())
                        .text(w.name())
                        .varint(w.withinMs());
            case Write.CancelDrain w ->
                expecting(out, w.expectedRevision()).u8(12).choice(w.target()).text(w.name());
            case Write.PutWebhook w -> out.u8(13).text(w.name()).text(w.url());
            case Write.RetireTokenKey w -> out.u8(100).text(w.thumbprint());
            case Write.RemoveWebhook w -> out.u8(14).text(w.name());
            case Write.FoundCluster _ -> out.u8(90);
            case Write.RaiseLevel w -> out.u8(92).text(w.cell()).varint(w.level());
            case Write.FenceBroker w -> out.u8(91).text(w.name());
        }
    }

    static Write<?> read(Reader in) {
        int tag = in.u8();
        return switch (tag) {
            case 1 -> readCreation(in, Tier.STANDARD);
            case 120 -> readCreation(in, Tier.MAIN);
            case 150 -> readCreationWithOptions(in);
            case 60 -> readCreationWithReactions(in.list(Reader::text), in);
            case 61 -> new Write.LowerHands(in.text(), in.text());
            case 180 -> readExpecting(in.varint(), in.u8(), in);
            case 4, 5, 11, 12, 16, 140, 151, 152, 160 -> readExpecting(Write.ANY_REVISION, tag, in);
            case 2 -> new Write.EndRoom(in.text());
            case 3 -> new Write.AssignCells(in.text(), in.list(Reader::text));
            case 6 -> new Write.RemoveParticipant(in.text(), in.text());
            case 7 -> new Write.PutNode(entry(in, Node.class));
            case 8 -> new Write.RemoveNode(in.text());
            case 9 -> new Write.PutCell(in.text(), in.count());
            case 10 -> new Write.RemoveCell(in.text());
            case 13 -> new Write.PutWebhook(in.text(), in.text());
            case 14 -> new Write.RemoveWebhook(in.text());
            case 15 -> new Write.EndRoom(in.text(), in.varint());
            case 90 -> new Write.FoundCluster();
            case 91 -> new Write.FenceBroker(in.text());
            case 92 -> new Write.RaiseLevel(in.text(), in.count());
            case 200 -> new Write.SendMessage(in.text(), in.text(), "", in.bytes(), in.varint(), in.bool());
            case 100 -> new Write.RetireTokenKey(in.text());
            default -> throw new MalformedException("unknown write");
        };
    }

    private static Writer expecting(Writer out, long revision) {
        return revision == Write.ANY_REVISION ? out : out.u8(180).varint(revision);
    }

    private static Write<?> readExpecting(long revision, int tag, Reader in) {
        return switch (tag) {
            case 4 -> new Write.GrantFloor(in.text(), in.text(), in.u64(), 0, revision);
            case 140 -> new Write.GrantFloor(in.text(), in.text(), in.u64(), in.varint(), revision);
            case 5 -> new Write.RevokeFloor(in.text(), in.u64(), revision);
            case 11, 16 -> new Write.Drain(in.choice(Target.values()), in.text(), in.varint(), tag == 16, revision);
            case 12 -> new Write.CancelDrain(in.choice(Target.values()), in.text(), revision);
            case 151 -> new Write.StartRecording(in.text(), revision);
            case 152 -> new Write.StopRecording(in.text(), revision);
            case 160 -> readStage(in, revision);
            default -> throw new MalformedException("no such write expects a revision");
        };
    }

    private static Write.SetStage readStage(Reader in, long revision) {
        return new Write.SetStage(
                in.text(),
                in.list(from -> new StageVoice(from.text(), (byte) from.u8(), from.bool())),
                in.u64(),
                revision);
    }

    private static Write.CreateRoom readCreationWithReactions(List<String> reactions, Reader in) {
        if (read(in) instanceof Write.CreateRoom create) {
            return create.withReactions(reactions);
        }
        throw new MalformedException("only a new room has reactions");
    }

    private static Write.CreateRoom readCreationWithOptions(Reader in) {
        boolean record = in.bool();
        int emptyTimeoutS = in.count();
        int maxListeners = in.count();
        return readCreation(in, in.u8() == 120 ? Tier.MAIN : Tier.STANDARD)
                .withRecording(record)
                .withLimits(emptyTimeoutS, maxListeners);
    }

    private static Write.CreateRoom readCreation(Reader in, Tier tier) {
        return new Write.CreateRoom(in.text(), in.list(Reader::text), in.choice(Handoff.values()), in.text(), tier);
    }

    static <E extends Entry> E entry(Reader in, Class<E> kind) {
        Entry entry = Entry.read(in);
        if (!kind.isInstance(entry)) {
            throw new MalformedException("expected a " + kind.getSimpleName());
        }
        return kind.cast(entry);
    }
}

package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** One step in the {@link Catalog}'s history: a record that is put in place of its namesake, or one that is removed. */
public sealed interface Entry
        permits Node,
                Cell,
                Slot,
                Room,
                RemovedParticipant,
                Denial,
                Recording,
                Level,
                ReactionNames,
                LoweredHands,
                Entry.Removal {
    /** Takes a record away. The key is the name of a node, cell or room, the id of a recording, or the {@code key()} of another. */
    record Removal(Kind kind, String key) implements Entry {
        /** The records that can be removed. */
        public enum Kind implements Tagged {
            NODE(0),
            CELL(1),
            ROOM(2),
            REMOVED_PARTICIPANT(3),
            RECORDING(4),
            LOWERED_HANDS(60);

            private final int tag;

            Kind(int tag) {
                this.tag = tag;
            }

            @Override
            public int tag() {
                return tag;
            }
        }
    }

    default byte[] toBytes() {
        Writer out = new Writer();
        write(out, this);
        return out.toBytes();
    }

    static void write(Writer out, Entry entry) {
        switch (entry) {
            case Node node
            when !node.privateAddress().isEmpty() ->
                write(out.u8(171).text(node.privateAddress()), node.withPrivateAddress(""));
            case Node node
            when !node.edgeUrl().isEmpty() -> write(out.u8(170).text(node.edgeUrl()), node.withEdgeUrl(""));
            case Node node
            when !node.otherAddresses().isEmpty() ->
                node.write(out.u8(35).list(node.otherAddresses(), Writer::address));
            case Node node -> node.write(out.u8(1));
            case Cell cell when cell.history().start() > 0 -> cell.writeWithHistory(out.u8(27));
            case Cell cell when cell.hasSeconds() -> cell.writeWithSeconds(out.u8(21));
            case Cell cell -> cell.write(out.u8(2));
            case Slot slot -> slot.write(out.u8(slot.isMain() ? 41 : 3));
            case Room room -> writeRoom(room.isMain() ? out.u8(40) : out, room);
            case RemovedParticipant removed
            when removed.seal() != 0 -> removed.write(out.u8(25).u64(removed.seal()));
            case RemovedParticipant removed -> removed.write(out.u8(5));
            case Denial denial -> Denial.write(out.u8(30), denial);
            case Recording recording -> recording.write(out.u8(150));
            case Level level -> out.u8(7).text(level.cell()).varint(level.number());
            case ReactionNames own -> out.u8(60).varint(own.room()).list(own.names(), Writer::text);
            case LoweredHands word ->
                out.u8(61).varint(word.room()).text(word.participant()).varint(word.atMs());
            case Removal removal -> out.u8(6).choice(removal.kind()).text(removal.key());
        }
    }

    private static void writeRoom(Writer out, Room room) {
        if (!room.moves().equals(Moves.NONE)) {
            room.moves().write(out.u8(153));
        }
        if (room.quotas().version() != 0) {
            room.quotas().write(out.u8(152));
        }
        if (!room.options().with(Moves.NONE).equals(RoomOptions.NONE)) {
            room.options().write(out.u8(151));
        }
        if (!room.stage().isEmpty()) {
            room.stage().write(out.u8(160));
        }
        Notice notice = room.notice();
        if (notice.isCued()) {
            out.u8(140).varint(notice.cueAtMs());
        }
        room.write(notice.isGiven() ? out.u8(20).varint(notice.fence()).varint(notice.opensAfterNs()) : out.u8(4));
    }

    private static Room readRoom(int tag, Reader in) {
        if (tag == 153) {
            Moves moves = Moves.read(in);
            return readRoom(in.u8(), in).with(moves);
        }
        if (tag == 152) {
            Quotas quotas = Quotas.read(in);
            Room room = readRoom(in.u8(), in);
            return room.with(room.options().with(quotas));
        }
        if (tag == 151) {
            RoomOptions options = RoomOptions.read(in);
            return readRoom(in.u8(), in).with(options);
        }
        if (tag == 160) {
            Stage stage = Stage.read(in);
            return readRoom(in.u8(), in).with(stage);
        }
        if (tag == 140) {
            long cueAtMs = in.varint();
            Room room = readRoom(in.u8(), in);
            return room.with(room.notice().cuedAt(cueAtMs));
        }
        if (tag != 4 && tag != 20) {
            throw new MalformedException("only a room has a tier");
        }
        Notice notice = tag == 20 ? new Notice(in.varint(), in.varint(), 0) : Notice.NONE;
        return Room.read(in).with(notice);
    }

    private static Node readNode(int tag, Reader in) {
        if (tag == 170 || tag == 171) {
            String text = in.text();
            Node node = readNode(in.u8(), in);
            return tag == 170 ? node.withEdgeUrl(text) : node.withPrivateAddress(text);
        }
        if (tag != 1 && tag != 35) {
            throw new MalformedException("only a node has a URL or a private address");
        }
        List<Address> others = tag == 35 ? in.list(Reader::address) : List.of();
        return Node.read(in).withOtherAddresses(others);
    }

    static Entry read(Reader in) {
        int tag = in.u8();
        return switch (tag) {
            case 1, 35, 170, 171 -> readNode(tag, in);
            case 2 -> Cell.read(in);
            case 3 -> Slot.read(in, Tier.STANDARD);
            case 41 -> Slot.read(in, Tier.MAIN);
            case 4, 20, 140, 151, 152, 153, 160 -> readRoom(tag, in);
            case 40 -> readRoom(in.u8(), in).with(Tier.MAIN);
            case 5 -> RemovedParticipant.read(in);
            case 6 -> new Removal(in.choice(Removal.Kind.values()), in.text());
            case 7 -> new Level(in.text(), in.count());
            case 21 -> Cell.readWithSeconds(in);
            case 27 -> Cell.readWithHistory(in);
            case 30 -> Denial.read(in);
            case 60 -> new ReactionNames(in.varint(), in.list(Reader::text));
            case 61 -> new LoweredHands(in.varint(), in.text(), in.varint());
            case 150 -> Recording.read(in);
            case 25 -> {
                long seal = in.u64();
                yield RemovedParticipant.read(in).with(seal);
            }
            default -> throw new MalformedException("unknown kind of catalog entry");
        };
    }
}

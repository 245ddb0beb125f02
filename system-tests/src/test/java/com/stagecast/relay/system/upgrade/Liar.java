package com.stagecast.relay.system.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.system.hostile.Mutator;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** Sends false messages on the links that a running role has out of its cell. */
final class Liar implements Samples.Source {
    static final long INVENTS_EVERY_NS = 10 * Timing.MS;

    /** With the interval, this stays within what a link may send, so that all are read. */
    private static final int INVENTIONS = 8;

    private static final int DAMAGED_COPIES = 3;
    private static final int MOST_REMEMBERED = 500;
    private static final List<Long> EXTREMES =
            List.of(0L, 1L, 1L << 31, 1L << 52, Long.MAX_VALUE / 1000, Long.MAX_VALUE);
    private static final List<Codec> PARTS = Codec.ALL.stream()
            .filter(codec -> codec.name().matches("(core|control|media)\\..*"))
            .toList();

    private static final List<Codec> MESSAGES =
            PARTS.stream().filter(codec -> codec.name().contains("Message.")).toList();

    private final Host host;
    private final Random random;
    private final Mutator mutator;
    private final Mesh mesh;
    private final List<Message> said = new ArrayList<>();
    private final List<Message> due = new ArrayList<>();
    private long inventsAtNs;

    private record Message(Link link, byte[] bytes) {}

    Liar(Object role, Host host) {
        this.host = host;
        random = new Random(host.random().nextLong());
        mutator = new Mutator(random.nextLong());
        mesh = (Mesh) field(role, "mesh");
    }

    /** Whether the datagram was for a node outside the cell. */
    boolean garble(byte[] datagram) {
        Optional<Message> opened = open(datagram);
        opened.ifPresent(message -> {
            for (int i = 0; i < DAMAGED_COPIES; i++) {
                due.add(new Message(message.link, damage(message.bytes)));
            }
        });
        return opened.isPresent();
    }

    void repeat(byte[] datagram, int times) {
        open(datagram).ifPresent(message -> due.addAll(Collections.nCopies(times, message)));
    }

    /** A message that was true is a lie later. */
    void learn(byte[] datagram) {
        open(datagram).filter(_ -> said.size() < MOST_REMEMBERED).ifPresent(said::add);
    }

    void invent() {
        if (host.nowNs() < inventsAtNs || said.isEmpty()) {
            return;
        }
        inventsAtNs = host.nowNs() + INVENTS_EVERY_NS;
        due.add(any(said));
        for (int i = 0; i < INVENTIONS; i++) {
            byte[] message = inventOne();
            outward().forEach(link -> due.add(new Message(link, message)));
        }
    }

    void send() {
        due.stream()
                .filter(message -> message.bytes.length <= Datagram.MAX_MESSAGE_BYTES)
                .forEach(message -> message.link.send(new Writer().raw(message.bytes)));
        due.clear();
    }

    /** Mostly one byte, which leaves the message well formed. */
    private byte[] damage(byte[] message) {
        if (message.length < 2 || random.nextInt(3) == 0) {
            return mutator.damage(message);
        }
        byte[] damaged = message.clone();
        damaged[random.nextInt(1, damaged.length)] ^= (byte) (1 << random.nextInt(7));
        return damaged;
    }

    /** Some codecs write a whole message. The others' bytes follow a topic, or the start of a true message. */
    private byte[] inventOne() {
        boolean isWhole = random.nextBoolean();
        Codec codec = any(isWhole ? MESSAGES : PARTS);
        ObjectNode inputs = Samples.JSON.objectNode();
        codec.inputs().forEach((name, type) -> inputs.set(name, Samples.draw(type, name, this)));
        Writer out = new Writer();
        if (!isWhole && random.nextBoolean()) {
            out.choice(any(List.of(Topic.values())));
        } else if (!isWhole) {
            out.raw(Arrays.copyOf(any(said).bytes, random.nextInt(1, 3)));
        }
        try {
            return out.raw(codec.write(inputs, Levels.OWN.lowest())).toBytes();
        } catch (ReflectiveOperationException refused) {
            return inventOne();
        }
    }

    @Override
    public long number(String name) {
        Catalog catalog = mesh.catalog();
        if (random.nextInt(5) == 0) {
            return any(EXTREMES);
        } else if (name.matches("room|id|recording") && !catalog.rooms().isEmpty()) {
            return any(List.copyOf(catalog.rooms())).id();
        } else if (name.matches(".*(version|Version|grant|fence|epoch).*")) {
            return catalog.version() + random.nextInt(-2, 3);
        }
        return name.endsWith("Ms") ? host.wallMs() : name.endsWith("Us") ? host.nowNs() / 1000 : random.nextInt(4);
    }

    @Override
    public String text(String name) {
        Catalog catalog = mesh.catalog();
        if (name.matches("participant|speaker|holder") || catalog.nodes().isEmpty()) {
            return any(List.of("ann", "bob", "fan-0", ""));
        } else if (name.equals("room") && !catalog.rooms().isEmpty()) {
            return any(List.copyOf(catalog.rooms())).name();
        }
        var node = any(List.copyOf(catalog.nodes()));
        return name.contains("cell") ? node.cell() : node.name();
    }

    @Override
    public boolean flag() {
        return random.nextBoolean();
    }

    @Override
    public byte[] bytes() {
        return Keys.random(random, any(List.of(0, 16, 32)));
    }

    @Override
    public int size() {
        return random.nextInt(3);
    }

    @Override
    public <T> T any(List<T> choices) {
        return mutator.any(choices);
    }

    private Stream<Link> outward() {
        return Stream.of(Role.BROKER, Role.REGISTRY).flatMap(role -> mesh.links(role).stream());
    }

    private Optional<Message> open(byte[] datagram) {
        Reader in = new Reader(datagram);
        boolean isSealed = in.u8() == Datagram.SEALED;
        long id = in.u64();
        return outward()
                .filter(link -> isSealed && field(link, "session") instanceof Session session && session.id() == id)
                .findFirst()
                .map(link -> {
                    ByteBuffer key = ByteBuffer.allocate(Keys.BYTES).order(ByteOrder.LITTLE_ENDIAN);
                    for (int word = 0; key.hasRemaining(); word++) {
                        key.putLong((long) field(field(link, "session"), "sendKey" + word));
                    }
                    Writer plain = new Writer();
                    if (!Aead.open(key.array(), in.u64(), in, plain)) {
                        throw new AssertionError("a role's own datagram does not open");
                    }
                    return new Message(link, plain.toBytes());
                });
    }

    private static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(owner.getClass() + " has no field " + name, e);
        }
    }
}

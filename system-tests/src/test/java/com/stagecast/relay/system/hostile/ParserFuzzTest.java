package com.stagecast.relay.system.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.ice.Stun;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.sdp.Answer;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.server.browser.WhepPlayer;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Whatever it is given, a parser returns or throws its own refusal. Binary ones are found, so none can be forgotten. */
class ParserFuzzTest {
    private static final int KEPT_INPUTS = 256;

    /** Every static method that makes something from nothing but a {@link Reader}, or reads it from an array. */
    static List<Method> binaryParsers() {
        List<Method> found = ReflectionSupport.streamAllClassesInPackage("com.stagecast.relay", _ -> true, _ -> true)
                .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                .filter(method -> Modifier.isStatic(method.getModifiers())
                        && method.getName().startsWith("read"))
                .filter(method -> method.getParameterCount() == 1
                        && List.of(Reader.class, byte[].class).contains(method.getParameterTypes()[0])
                        && method.getExceptionTypes().length == 0)
                .sorted(Comparator.comparing(Method::toString))
                .toList();
        assertThat(found).hasSizeGreaterThan(40);
        return found;
    }

    @ParameterizedTest
    @MethodSource
    void binaryParsers(Method parser) throws Exception {
        parser.setAccessible(true);
        Mutator mutator = new Mutator(1);
        List<byte[]> inputs = new ArrayList<>(List.of(new byte[Locate.BYTES], stunCheck()));
        Set<String> outcomes = new HashSet<>();
        int read = 0;
        for (int round = 0; round < Mutator.rounds(2000); round++) {
            byte[] input = round % 2 == 0 ? mutator.fields(120) : mutator.damage(mutator.any(inputs));
            Reader reader = new Reader(input);
            String outcome;
            try {
                Object argument = parser.getParameterTypes()[0] == Reader.class ? reader : input;
                Object value = parser.invoke(null, argument);
                outcome = value == null ? "nothing" : value.getClass().getName();
                read++;
            } catch (InvocationTargetException e) {
                if (!(e.getCause() instanceof MalformedException)) {
                    throw new AssertionError("for " + HexFormat.of().formatHex(input), e.getCause());
                }
                outcome = "refused";
            }
            // An input that ends in a new way, or at a new depth, is damaged further.
            if (outcomes.add(outcome + reader.position() / 8) && inputs.size() < KEPT_INPUTS) {
                inputs.add(input);
            }
        }
        assertThat(read).as("inputs that were read whole").isPositive();
    }

    @Test
    void relayUrl() {
        String url = "stagecast://a.example:7400,[2001:db8::7]:443,10.0.0.7:1/" + "A".repeat(43);
        fuzzText(url, IllegalArgumentException.class, text -> {
            RelayUrl parsed = RelayUrl.parse(text);
            assertThat(RelayUrl.parse(parsed.toString()).doors()).isEqualTo(parsed.doors());
        });
    }

    @Test
    void keySet() throws IOException {
        String keys = Files.readString(Path.of("../core/src/test/resources/jose/jwks.json"));
        fuzzText(keys, IllegalArgumentException.class, JwksTokens::new);
    }

    @Test
    void cpuList() {
        fuzzText("0-3,8,10-11", IllegalArgumentException.class, Cpus::parse);
    }

    @Test
    void offer() {
        String offer = WhepPlayer.offer(new DtlsIdentity(), 1).replaceAll("(?<=sha-256 ).*", "AB:".repeat(31) + "AB")
                + "m=video 9 UDP/TLS/RTP/SAVPF 96\na=mid:1\na=rtpmap:96 H264/90000\n";
        Answer answer =
                new Answer(new IceCredentials(1, "password", "", ""), new byte[32], List.of(), OptionalInt.empty());
        fuzzText(
                offer,
                SdpException.class,
                text -> assertThat(answer.to(new Description(text)).lines())
                        .allMatch(line -> line.matches("(?s)[vostacm]=.+")));
    }

    /** A stretch of an offer is repeated until the body is full, which is what overflows a pattern's stack. */
    @Test
    void longOffer() {
        String offer = WhepPlayer.offer(new DtlsIdentity(), 1).replaceAll("(?<=sha-256 ).*", "AB:".repeat(31) + "AB");
        Random random = new Random(1);
        int taken = 0;
        for (int round = 0; round < Mutator.rounds(500); round++) {
            int from = random.nextInt(offer.length() - 8);
            String stretch = offer.substring(from, from + 1 + random.nextInt(8));
            try {
                Description read = new Description(
                        offer.substring(0, from) + stretch.repeat(60_000 / stretch.length()) + offer.substring(from));
                assertThat(read.longestPacketUs()).isBetween(0, Frame.MAX_DURATION_US);
                assertThat(read.redType().orElse(0)).isBetween(0, 127);
                taken++;
            } catch (SdpException refused) {
                assertThat(refused.getMessage()).hasSizeLessThan(100);
            }
        }
        assertThat(taken).isPositive();
    }

    /** A node passes on what it has read, so that must be fit to write. */
    @Test
    void itemsOfARoom() {
        MessageSender sender = new MessageSender(5, 6, "ann");
        Writer items = new Writer();
        new Manifest(sender, 7, 8, 8, List.of(3L, 4L), 5, 1 << 20).write(items, 0);
        new RoomMessage(sender, 8, -9000, -11_000, "t", new byte[4], true).write(items, 0);
        RoomValue.ofListeners(300).write(items, 0);

        fuzz(ItemSection.write(new Writer(), 0, items).toBytes(), MalformedException.class, bytes -> {
            List<RoomItem> read = new ArrayList<>();
            ItemSection.read(new Reader(bytes), 0, read);
            read.forEach(
                    item -> assertThat(item.write(new Writer(), 0).length()).isLessThanOrEqualTo(RoomItem.MAX_BYTES));
        });
    }

    @Test
    void framesPlainAndPacked() {
        Frame good = new Frame(3, Frame.MAX_SEQUENCE, true, 9, 1, 5000, 70_000, Lane.B, 2, new byte[4]);
        Writer plain = new Writer();
        good.write(plain);
        Writer packed = new Writer();
        new FramePacker().start(9, 0, 0).write(new FrameBuffer().set(good), false, packed);

        fuzz(
                plain.toBytes(),
                MalformedException.class,
                bytes -> assertInBounds(Frame.read(new Reader(bytes), new PeerClock(), 0)));
        fuzz(
                packed.toBytes(),
                MalformedException.class,
                bytes -> assertInBounds(new FramePacker().start(9, 0, 0).read(new Reader(bytes), new PeerClock(), 0)));
    }

    @Test
    void opusPacket() {
        fuzz(
                new byte[] {(byte) 0xfb, 3, 0, 0},
                MalformedException.class,
                packet -> assertThat(Opus.durationUs(packet)).isBetween(2500, Frame.MAX_DURATION_US));
    }

    @Test
    void rtpPacket() {
        fuzz(
                HexFormat.of().parseHex("b16f0001000003c000000007" + "00000009" + "bede000110aa0000" + "f8fffe0002"),
                MalformedException.class,
                packet -> {
                    Reader in = new Reader(packet);
                    assertThat(RtpHeader.read(in).withoutPadding(in.raw(in.remaining())))
                            .hasSizeLessThanOrEqualTo(packet.length - RtpHeader.BYTES);
                });
    }

    private static void assertInBounds(Frame frame) {
        assertThat(frame.durationUs()).isBetween(1, Frame.MAX_DURATION_US);
        assertThat(frame.sequence()).isBetween(0L, Frame.MAX_SEQUENCE);
        assertThat(frame.lifeUs()).isBetween(0, Frame.FULL_LIFE_US);
        assertThat(frame.payload()).hasSizeLessThanOrEqualTo(Frame.MAX_PAYLOAD_BYTES);
    }

    private static byte[] stunCheck() {
        return Stun.request(new byte[12], new IceCredentials(1, "ours", "them", "theirs"), true)
                .toBytes();
    }

    private static void fuzzText(String good, Class<? extends Exception> refusal, ThrowingConsumer<String> parser) {
        fuzz(good.getBytes(UTF_8), refusal, bytes -> parser.accept(new String(bytes, UTF_8)));
    }

    private static void fuzz(byte[] good, Class<? extends Exception> refusal, ThrowingConsumer<byte[]> parser) {
        Mutator mutator = new Mutator(1);
        int rounds = Mutator.rounds(2000);
        int refused = 0;
        for (int round = 0; round < rounds; round++) {
            byte[] input = mutator.damage(good);
            try {
                parser.accept(input);
            } catch (Throwable thrown) {
                if (!refusal.isInstance(thrown)) {
                    throw new AssertionError("for " + HexFormat.of().formatHex(input), thrown);
                }
                refused++;
            }
        }
        assertThat(refused).isStrictlyBetween(0, rounds);
    }
}

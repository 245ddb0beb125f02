package com.stagecast.relay.clib;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Core;
import com.stagecast.relay.clib.core.Event;
import com.stagecast.relay.clib.core.Host;
import com.stagecast.relay.clib.core.Role;
import com.stagecast.relay.clib.core.Samples;
import com.stagecast.relay.clib.core.Service;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.player.sound.Concentus;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.Opus;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;

/** One client of the core, in a simulated cluster. It does in virtual time what the library's C half does. */
final class SimDevice implements Host, Machine {
    private static final long NAT64_PREFIX = 0x0064ff9b_00000000L;
    private static final byte[] NOTHING = {};

    final SimProcess process;
    final SimGateway gateway;
    final List<String> events = new ArrayList<>();
    final List<Heard> frames = new ArrayList<>();
    Link link = Link.OPEN;
    String server = "";
    String resumption = "";
    String refusal = "";
    int datagramsSent;

    /** Gives what arrives in a datagram's place. */
    java.util.function.Function<byte[], List<byte[]>> tamper = List::of;

    private final Trace trace;
    private final SimCluster cluster;
    private final int id;
    private final Opus.Decoding[] decodings = new Opus.Decoding[JitterBuffer.MOST_DECODERS];
    private Opus.Encoding encoding;
    private byte[] answer = NOTHING;

    enum Link {
        OPEN,
        NAT64,
        NO_UDP
    }

    record Heard(long grant, long sequence, long captureNs, long atNs) {}

    SimDevice(Trace trace, SimCluster cluster) {
        this.trace = trace;
        this.cluster = cluster;
        process = cluster.client();
        gateway = new SimGateway(cluster, this);
        id = trace.enlist(this);
    }

    boolean open(Role role, String url) {
        boolean opened = call(Call.OPEN, url.getBytes(UTF_8), role.ordinal(), QualityReport.Platform.IOS.ordinal());
        if (opened) {
            process.run(this);
        }
        return opened;
    }

    boolean join(String token, String saved) {
        return call(Call.JOIN, (token + saved).getBytes(UTF_8), token.getBytes(UTF_8).length);
    }

    /** It goes with the sound of this moment. */
    void sendMessage(long tag, String topic, String text, boolean retain) {
        call(Call.SEND_MESSAGE, (topic + '\0' + text).getBytes(UTF_8), tag, process.nowNs(), retain ? 1 : 0);
    }

    short[] read() {
        answer = new byte[1920];
        call(Call.READ);
        short[] sound = new short[answer.length / 2];
        Samples.read(answer, sound, 0, sound.length);
        return sound;
    }

    long playedNs() {
        call(Call.STATS);
        return Pack.littleEndianToLong(answer, 0);
    }

    void call(Call call) {
        call(call, NOTHING);
    }

    boolean call(Call call, byte[] bytes, long... numbers) {
        if (call != Call.OPEN && call != Call.READ) {
            process.post(() -> {}); // for the tick that follows
        }
        return trace.call(id, call, numbers, bytes) != Core.REFUSED;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        Address seen = link == Link.NAT64 ? translated(from) : from;
        if (link != Link.NO_UDP) {
            for (byte[] each : tamper.apply(Arrays.copyOf(datagram.array(), datagram.limit()))) {
                call(Call.DATAGRAM, each, seen.high(), seen.low(), seen.port());
            }
        }
    }

    @Override
    public long onTick() {
        return trace.call(id, Call.TICK, new long[0], NOTHING);
    }

    @Override
    public long serve(Service service, long[] numbers, byte[] buffer, int length) {
        byte[] bytes = Arrays.copyOf(buffer, length);
        return switch (service) {
            case NOW_NS -> process.nowNs();
            case WALL_MS -> process.wallMs();
            case RANDOM -> process.random().nextLong();
            case TRANSMIT -> transmit(new Address(numbers[0], numbers[1], (int) numbers[2]), bytes) ? 1 : 0;
            case DECODE -> decode(decodings[(int) numbers[2]], bytes, (int) numbers[0], numbers[1] == 1, buffer);
            case ENCODE -> encode(buffer);
            default -> {
                perform(service, numbers, bytes);
                yield 1;
            }
        };
    }

    private void perform(Service service, long[] numbers, byte[] bytes) {
        String text = new String(bytes, UTF_8);
        switch (service) {
            case LOOK_UP -> cluster.world().after(5 * Timing.MS, () -> call(Call.RESOLVED, resolve(text), numbers[0]));
            case CONNECT -> gateway.connect(numbers[0], new Address(numbers[1], numbers[2], (int) numbers[3]));
            case SECURE -> gateway.secure(numbers[0], text);
            case PUT -> gateway.put(numbers[0], bytes);
            case HANG_UP -> gateway.hangUp(numbers[0]);
            case START_DECODER -> decodings[(int) numbers[0]] = new Concentus().newDecoding();
            case START_ENCODER ->
                encoding = new Concentus().newEncoding((int) numbers[0], (int) numbers[1], (int) numbers[2]);
            case TELL -> onEvent(Event.values()[(int) numbers[0]], numbers, text);
            case ANSWER -> answer = bytes;
            case REFUSE -> refusal = text;
            default -> throw new AssertionError(service);
        }
    }

    private static int decode(Opus.Decoding decoding, byte[] packet, int mostSamples, boolean copy, byte[] into) {
        short[] sound = new short[2 * mostSamples];
        int values = 2 * Math.max(0, decoding.decode(packet, copy, sound, 0, mostSamples));
        Samples.write(sound, values, into);
        return values * Short.BYTES;
    }

    private int encode(byte[] both) {
        short[] sound = new short[both.length / Short.BYTES];
        Samples.read(both, sound, 0, sound.length);
        byte[] packet = encoding.encode(sound);
        System.arraycopy(packet, 0, both, 0, packet.length);
        return packet.length;
    }

    private void onEvent(Event event, long[] numbers, String text) {
        switch (event) {
            case FRAME -> frames.add(new Heard(numbers[1], numbers[2], numbers[6], process.nowNs()));
            case STATE -> events.add(ListenerState.values()[(int) numbers[1]] + " " + Cause.values()[(int) numbers[2]]);
            case CUE ->
                events.add("CUE " + Cue.values()[(int) numbers[1]] + " in "
                        + Math.round((numbers[2] - process.nowNs()) / 1e9) + " s");
            case MESSAGE -> events.add("MESSAGE " + text.replace('\0', ' '));
            case SEND_RESULT -> events.add(SendResult.values()[(int) numbers[1]] + " " + numbers[2]);
            case REACTION -> events.add("REACTION " + text + " " + numbers[1]);
            case SEATED -> server = text;
            case RESUMPTION -> resumption = text;
            default -> events.add(event + " " + (text.isEmpty() ? numbers[1] : text));
        }
    }

    private boolean transmit(Address to, byte[] datagram) {
        datagramsSent++;
        if (link == Link.NAT64 ? to.high() != NAT64_PREFIX : !to.isIpv4()) {
            return false;
        }
        if (link != Link.NO_UDP) {
            process.send(Address.ipv4((int) to.low(), to.port()), datagram, datagram.length);
        }
        return true;
    }

    private byte[] resolve(String name) {
        Address found = name.equals("ipv4only.arpa")
                ? Address.ipv4(0xc00000aa, 0)
                : cluster.layout().doors().stream()
                        .filter(door -> Show.nameOf(door).equals(name))
                        .findAny()
                        .orElse(null);
        if (found == null) {
            return NOTHING;
        }
        Address seen = link == Link.NAT64 ? translated(found) : found;
        return Pack.longToBigEndian(new long[] {seen.high(), seen.low()});
    }

    private static Address translated(Address ipv4) {
        return new Address(NAT64_PREFIX, ipv4.low() & 0xffffffffL, ipv4.port());
    }
}

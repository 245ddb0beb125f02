package com.stagecast.relay.clib.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.player.OwnVoice;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.run.Transport;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@code stagecast_client}: a relay, the ways to it, and the stay in the present room, if there is one. */
final class Client implements Env {
    final QualityReport.Platform platform;

    private final Services host;
    private final Role role;
    private final Random random;
    private final Counters counters = new Counters();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final HostNetwork network;
    private final Relay relay;
    private Transport transport;
    private @Nullable Stay stay;
    private String resumption = "";
    private int interests;
    private long delayNs;
    private long outputLatencyNs;

    Client(Services host, Role role, QualityReport.Platform platform, String url) {
        this.host = host;
        this.role = role;
        this.platform = platform;
        random = new HostRandom(host);
        network = new HostNetwork(host, random);
        relay = Relay.named(url, network.resolver);
        transport = new Transport(relay, counters, random, network);
    }

    long call(Call call, long[] numbers, byte[] bytes) {
        switch (call) {
            case TICK -> {
                return tick();
            }
            case JOIN -> {
                int split = (int) numbers[0];
                join(new String(bytes, 0, split, UTF_8), new String(bytes, split, bytes.length - split, UTF_8));
            }
            case LEAVE, CLOSE -> leave();
            case RESOLVED -> network.resolver.onResolved(numbers[0], bytes);
            case CONNECTED, RECEIVED, BROKEN -> network.onStream(call, numbers[0], bytes);
            case WANT -> interests = (int) numbers[0];
            case SET_DELAY -> {
                RoomPlayback.checkDelay(numbers[0]);
                delayNs = numbers[0];
                applyTiming();
            }
            case SET_OUTPUT_LATENCY -> {
                outputLatencyNs = numbers[0];
                applyTiming();
            }
            case SEND_MESSAGE -> sendMessage(numbers[0], numbers[1], numbers[2] != 0, bytes);
            default -> {
                if (stay != null) {
                    callStay(stay, call, numbers, bytes);
                }
            }
        }
        return 0;
    }

    boolean isInRoom() {
        return stay != null;
    }

    boolean isTunnelled(Address server) {
        return transport.isTunnelled(server, nowNs());
    }

    /** After a bug, nothing of the stay can be trusted, not even to say goodbye. */
    void fail(String why) {
        host.tell(Event.WARNING, 0, why);
        end(Cause.FAILED);
    }

    @Override
    public long nowNs() {
        return host.ask(Service.NOW_NS);
    }

    @Override
    public long wallMs() {
        return host.ask(Service.WALL_MS);
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        transport.send(to, datagram, length, nowNs());
    }

    @Override
    public void post(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Counters counters() {
        return counters;
    }

    private void callStay(Stay present, Call call, long[] numbers, byte[] bytes) {
        switch (call) {
            case DATAGRAM ->
                present.onDatagram(
                        transport.senderAt(new Address(numbers[0], numbers[1], (int) numbers[2])),
                        new Reader(bytes).wrap(bytes, Math.min(bytes.length, Datagram.MAX_BYTES)));
            case NETWORK_CHANGED -> {
                transport.forgetNetwork();
                present.networkChanged();
            }
            case READ -> ((Listening) present).read();
            case STATS -> ((Listening) present).answerStats();
            case REACT -> ((Listening) present).react(new String(bytes, UTF_8), (int) numbers[0]);
            case SET_HAND -> ((Listening) present).setHand(numbers[0] != 0);
            case WRITE -> ((Speaking) present).write(bytes);
            case WRITE_AT -> ((Speaking) present).write(bytes, numbers[0]);
            case SEND -> ((Speaking) present).send(bytes, (int) numbers[0], numbers[1]);
            default -> throw new IllegalStateException(call + " is not for a stay");
        }
    }

    private void applyTiming() {
        if (stay instanceof Listening listening) {
            listening.setTiming(delayNs, outputLatencyNs);
        }
    }

    private void sendMessage(long tag, long captureNs, boolean retain, byte[] both) {
        Consumer<SendResult> onResult =
                result -> host.ask(Service.TELL, Event.SEND_RESULT.ordinal(), result.ordinal(), tag);
        int split = 0;
        while (both[split] != 0) {
            split++;
        }
        String topic = new String(both, 0, split, UTF_8);
        if (!Arrays.equals(topic.getBytes(UTF_8), Arrays.copyOf(both, split))) {
            onResult.accept(SendResult.BAD_TOPIC);
        } else if (stay instanceof Speaking speaking) {
            byte[] data = Arrays.copyOfRange(both, split + 1, both.length);
            Long moment = captureNs == RoomMessage.NO_CAPTURE ? null : Long.valueOf(captureNs);
            speaking.sendMessage(new OutgoingMessage(topic, data, moment, retain), onResult);
        } else {
            onResult.accept(SendResult.NO_FLOOR);
        }
    }

    private void join(String token, String saved) {
        if (stay instanceof Speaking expired && expired.renew(token)) {
            host.tell(ListenerState.JOINING, Cause.NONE);
            return;
        }
        // Each throws for a bad token, before the present room is left.
        Speaking speaking = role == Role.SPEAKER ? new Speaking(host, this, relay, token) : null;
        if (speaking == null) {
            ListenerMachine.checkToken(token);
        }
        if (role == Role.PLAYER) {
            OwnVoice.checkToken(token);
        }
        RoomPlayback playback = stay instanceof Listening earlier && delayNs > 0 ? earlier.playbackFor(token) : null;
        if (playback == null && role == Role.PLAYER) {
            playback = new RoomPlayback(new HostOpus(host));
        }
        if (stay != null) {
            keep(stay.leave());
            stay = null;
        }
        keep(saved);
        host.tell(ListenerState.JOINING, Cause.NONE);
        stay = speaking != null ? speaking : new Listening(host, this, relay, token, resumption, interests, playback);
        applyTiming();
    }

    private void leave() {
        if (stay != null) {
            keep(stay.leave());
            if (!resumption.isEmpty()) {
                host.tell(Event.RESUMPTION, 0, resumption);
            }
            end(Cause.LEFT);
        }
    }

    private void keep(String newer) {
        resumption = newer.isEmpty() ? resumption : newer;
    }

    private void end(Cause cause) {
        stay = null;
        tasks.clear();
        network.closeTunnels();
        transport = new Transport(relay, counters, random, network);
        host.tell(ListenerState.ENDED, cause);
    }

    private long tick() {
        if (stay == null) {
            return Long.MAX_VALUE;
        }
        while (transport.hasArrivals()) {
            transport.deliverArrival(stay, nowNs());
        }
        transport.tendTunnels(nowNs());
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
        long dueNs = stay.onTick();
        long nowNs = nowNs();
        dueNs = Math.min(dueNs, network.onTick(nowNs));
        return tasks.isEmpty() ? Math.max(nowNs, Math.min(dueNs, nowNs + Timing.SECOND)) : nowNs;
    }
}

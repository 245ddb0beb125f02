package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.cli.Main;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.player.AudioInput;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.player.TokenSource;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Players and microphones against a cluster of real processes. Each speaker whistles a note of their own. */
@RealTime
@Timeout(60)
class PlayerEndToEndTest {
    private static final int LOW_HZ = 500;
    private static final int HIGH_HZ = 1000;

    @TempDir
    static Path root;

    private static Operator operator;
    private static ClusterDir dir;

    private final Deque<AutoCloseable> started = new ArrayDeque<>();

    @BeforeAll
    @Timeout(300)
    static void startCluster() throws IOException {
        operator = new Operator(root.resolve("cluster"));
        operator.run("up", "--recorders", "0", "--cells", 1, "--port", FreePorts.forNodes(5));
        dir = new ClusterDir(root.resolve("cluster"));
    }

    @AfterAll
    static void stopCluster() {
        operator.run("down");
    }

    @AfterEach
    void stopClients() throws Exception {
        while (!started.isEmpty()) {
            started.pop().close();
        }
    }

    @Test
    void aPlayerPlaysAndNamesEachSpeakerButNotItsOwnParticipant() throws Exception {
        openRoom("talk", "Zoë", LOW_HZ);
        whistle(token("talk", "bo", Access.SPEAKER), HIGH_HZ);
        Phone fan = new Phone(token("talk", "fan", Access.LISTENER));
        Phone own = new Phone(token("talk", "Zoe\u0308", Access.SPEAKER));

        await(() -> own.names.contains("Zoë"));
        fan.awaitNote(LOW_HZ);
        assertThat(own.player.stats().playedNs()).isZero();

        operator.run("floor", "grant", "talk", "bo");
        fan.awaitNote(HIGH_HZ);
        own.awaitNote(HIGH_HZ);
        await(() -> fan.names.size() > 1);
        assertThat(fan.names).containsExactly("Zoë", "bo");

        operator.run("room", "end", "talk");
        await(() -> fan.state == ListenerState.ENDED);
        assertThat(fan.cause).isEqualTo(Cause.ROOM_ENDED);
        assertThat(fan.devicesOpen).hasValue(0);
    }

    @Test
    void aDelayedPlayerPlaysOutARoomThatEndsButStopsAtOnceWhenItIsRemoved() throws Exception {
        operator.run("room", "create", "behind");
        operator.run("floor", "grant", "behind", "ann");
        Microphone ann = whistle(token("behind", "ann", Access.SPEAKER), LOW_HZ);
        Phone fan = new Phone(token("behind", "fan", Access.LISTENER));
        Phone pest = new Phone(token("behind", "pest", Access.LISTENER));
        fan.awaitNote(LOW_HZ);
        pest.awaitNote(LOW_HZ);
        fan.player.setDelay(Duration.ofSeconds(3));
        pest.player.setDelay(Duration.ofSeconds(60));

        long sentNs = System.nanoTime();
        assertThat(ann.sendMessage(OutgoingMessage.of("caption", "goal").capturedAt(sentNs))
                        .join())
                .isEqualTo(SendResult.ACCEPTED);
        operator.run("room", "remove", "behind", "pest");
        await(() -> pest.state == ListenerState.ENDED);
        operator.run("room", "end", "behind");
        long endedNs = System.nanoTime();
        await(() -> fan.state == ListenerState.ENDED);

        assertThat(System.nanoTime() - endedNs).isGreaterThan(1_500_000_000L);
        assertThat(fan.messages).containsOnlyKeys("ann goal");
        assertThat(fan.messages.get("ann goal") - sentNs).isGreaterThan(3_000_000_000L);
        assertThat(fan.cause).isEqualTo(Cause.ROOM_ENDED);
        assertThat(pest.messages).isEmpty();
        assertThat(pest.cause).isEqualTo(Cause.REMOVED);
    }

    @Test
    void aHandThatWentDownInASuspensionIsNotRaisedAgain() throws Exception {
        operator.run("room", "create", "questions");
        Phone fan = new Phone(token("questions", "asker", Access.LISTENER));
        fan.player.raiseHand();
        await(() -> operator.run("room", "hands", "questions").contains("asker"));

        fan.player.suspend();
        fan.player.resume();

        await(() -> fan.handsLowered.get() == 1);
        await(() -> !operator.run("room", "hands", "questions").contains("asker"));
    }

    @Test
    void listenPrintsTheLinesThatSpeakSends() throws Exception {
        operator.run("room", "create", "lines");
        operator.run("floor", "grant", "lines", "caster");
        Path lines = Files.writeString(root.resolve("lines"), "score 0:0\ncaption gone\nscore \033[2J1:0\n");
        Phone fan = new Phone(token("lines", "fan", Access.LISTENER));
        await(() -> fan.state == ListenerState.LISTENING);

        operator.run("speak", "--room", "lines", "--messages", lines, "--retain", "score");
        String printed = operator.run("listen", "--room", "lines", "--messages", "--delay", 0.5, "--seconds", 3);

        assertThat(fan.messages).containsOnlyKeys("caster 0:0", "caster gone", "caster \033[2J1:0");
        assertThat(printed).contains("speaker:caster\tscore\t\\u{1b}[2J1:0\n").doesNotContain("\033");
    }

    @Test
    void speakTakesRtpUntilItsRoomEnds() throws Exception {
        operator.run("room", "create", "rtp");
        operator.run("floor", "grant", "rtp", "caster");
        InetSocketAddress port = RtpInput.parse(String.valueOf(FreePorts.forNodes(1)));
        CompletableFuture<String> speaking = CompletableFuture.supplyAsync(
                () -> operator.run("speak", "--room", "rtp", "--rtp", port.getPort()), Thread::startVirtualThread);
        Phone fan = new Phone(token("rtp", "fan", Access.LISTENER));

        Encoder encoder = new Encoder();
        short[] block = Encoder.newBlock();
        whistleInto(block, LOW_HZ);
        Crystal crystal = new Crystal();
        try (DatagramSocket socket = new DatagramSocket()) {
            for (int i = 0; fan.tuner.blocksOf(LOW_HZ) < 50 && !speaking.isDone(); i++) {
                Writer out = new Writer();
                new RtpHeader(false, false, 97, i, 960 * i, 7).write(out);
                out.raw(encoder.encode(block));
                crystal.await(20);
                socket.send(new DatagramPacket(out.array(), out.length(), port));
            }
        }
        operator.run("room", "end", "rtp");

        assertThat(speaking.join()).contains("On air.");
    }

    /** Its blocks come in real time, so only its clock shows that those of the high note are old. */
    @Test
    void aMicrophoneSendsNothingThatItsDeviceSaysIsOld() throws Exception {
        operator.run("room", "create", "dated");
        operator.run("floor", "grant", "dated", "ann");
        AudioInput.Opener mouth = () -> new AudioInput() {
            private final Crystal crystal = new Crystal();
            private int blocks;

            @Override
            public void read(short[] block) {
                crystal.await(20);
                whistleInto(block, ++blocks % 30 < 20 ? LOW_HZ : HIGH_HZ);
            }

            @Override
            public OptionalLong captureNs() {
                return OptionalLong.of(System.nanoTime() - (blocks % 30 < 20 ? 0 : 1_000_000_000));
            }

            @Override
            public void close() {}
        };
        started.push(Microphone.start(
                dir.relayUrl(), token("dated", "ann", Access.SPEAKER), mouth, new MicrophoneEvents() {}));
        Phone fan = new Phone(token("dated", "fan", Access.LISTENER));

        fan.awaitNote(LOW_HZ);

        assertThat(fan.tuner.blocksOf(HIGH_HZ)).isZero();
    }

    @Test
    void theVoicesOfAStageEachHearTheOtherAndAFanIsToldWhoTalks() throws Exception {
        openRoom("duo", "ann", LOW_HZ);
        whistle(token("duo", "bo", Access.SPEAKER), HIGH_HZ);
        Phone ann = new Phone(token("duo", "ann", Access.SPEAKER));
        Phone bo = new Phone(token("duo", "bo", Access.SPEAKER));
        Phone fan = new Phone(token("duo", "fan", Access.LISTENER));

        operator.run("stage", "duo", "ann", "bo");

        ann.awaitNote(HIGH_HZ);
        bo.awaitNote(LOW_HZ);
        await(() -> fan.talking.equals(List.of("ann", "bo")));
    }

    @Test
    void aSuspendedPlayerGivesUpItsSeatAndDeviceAndResumesWithoutItsBackend() throws Exception {
        openRoom("call", "ann", LOW_HZ);
        AtomicInteger fetched = new AtomicInteger();
        Phone fan = new Phone(() -> {
            fetched.incrementAndGet();
            return token("call", "fan", Access.LISTENER).fetch();
        });
        fan.awaitNote(LOW_HZ);

        fan.player.suspend();
        await(() -> fan.devicesOpen.get() == 0
                && !operator.run("room", "listeners", "call").contains("fan"));
        fan.player.resume();
        fan.awaitNote(LOW_HZ);
        fan.player.networkChanged();
        fan.awaitNote(LOW_HZ);

        assertThat(fetched).hasValue(1);
        assertThat(fan.resumption).isNotEmpty();
    }

    @Test
    void aPlayerAndAMicrophoneAskAgainAfterAFailedFetchAndAnExpiredToken() throws Exception {
        operator.run("room", "create", "late");
        operator.run("floor", "grant", "late", "ann");

        whistle(thirdTimeLucky("ann", Access.SPEAKER), LOW_HZ);
        Phone fan = new Phone(thirdTimeLucky("fan", Access.LISTENER));

        fan.awaitNote(LOW_HZ);
        assertThat(fan.state).isNotEqualTo(ListenerState.ENDED);
    }

    @Test
    void aListenerAnswersOtherThreadsWhileItAsksAPlayerOfOnesOwn() throws Exception {
        openRoom("own", "ann", LOW_HZ);
        String token = token("own", "fan", Access.LISTENER).fetch();
        Listener listener = Listener.join(dir.relayUrl(), token, frame -> {});
        started.push(listener);
        Map<String, Boolean> answered = new ConcurrentHashMap<>();
        Consumer<String> askFromOutside = during -> answered.computeIfAbsent(
                during,
                _ -> CompletableFuture.supplyAsync(listener::stats, Thread::startVirtualThread)
                        .thenApply(_ -> true)
                        .completeOnTimeout(false, 5, TimeUnit.SECONDS)
                        .join());

        listener.changeRoom(token, new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {}

            @Override
            public FrameUse frameUse() {
                askFromOutside.accept("frameUse");
                return FrameUse.PLAYED;
            }

            @Override
            public SoundStats sound() {
                askFromOutside.accept("sound");
                return SoundStats.NONE;
            }

            @Override
            public boolean wantsSpeakerNames() {
                askFromOutside.accept("wantsSpeakerNames");
                return false;
            }
        });

        await(() -> answered.size() == 3);
        assertThat(answered).doesNotContainValue(false);
    }

    @Test
    void aPlayerThatWaitsForASeatRenewsItsTokenAsOftenAsItExpires() throws Exception {
        operator.run("room", "create", "full", "--max-listeners", 1);
        Phone first = new Phone(token("full", "first", Access.LISTENER));
        await(() -> first.state == ListenerState.LISTENING);
        AtomicInteger fetched = new AtomicInteger();

        Phone next = new Phone(() -> {
            long endMs = System.currentTimeMillis() - (fetched.incrementAndGet() == 1 ? 600_000 : 52_000);
            return dir.minter().mint(new Claims("next", "full", Access.LISTENER, endMs - 1000, endMs));
        });

        await(() -> fetched.get() >= 3 || next.state == ListenerState.ENDED);
        assertThat(next.state).isEqualTo(ListenerState.JOINING);
    }

    @Test
    void aChangeOfNetworkRestartsEveryRequestForAToken() throws Exception {
        operator.run("room", "create", "roam");
        Phone fan = new Phone(token("roam", "fan", Access.LISTENER));
        await(() -> fan.state == ListenerState.LISTENING);
        Semaphore requests = new Semaphore(0);
        TokenSource hanging = () -> {
            requests.release();
            return hang();
        };
        fan.player.changeRoom(hanging);
        Microphone microphone = whistle(hanging, LOW_HZ);
        requests.acquire(2);

        fan.player.networkChanged();
        microphone.networkChanged();

        assertThat(requests.tryAcquire(2, 10, TimeUnit.SECONDS))
                .as("before the requests time out")
                .isTrue();
    }

    @Test
    void aMicrophoneGivesTheOtherVoicesIfTheyAreWanted() throws Exception {
        openRoom("panel", "ann", LOW_HZ);
        Semaphore frames = new Semaphore(0);
        whistle(token("panel", "bo", Access.SPEAKER), HIGH_HZ, new MicrophoneEvents() {
            @Override
            public boolean wantsOtherVoices() {
                return true;
            }

            @Override
            public void onOtherVoices(Frame frame) {
                frames.release();
            }
        });

        operator.run("stage", "panel", "ann", "bo");

        assertThat(frames.tryAcquire(25, 40, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aPlayerAndAMicrophoneReplaceATokenThatNoTrustedKeyHasSigned() throws Exception {
        operator.run("room", "create", "rekeyed");
        operator.run("floor", "grant", "rekeyed", "ann");
        whistle(firstUntrusted(token("rekeyed", "ann", Access.SPEAKER)), LOW_HZ);

        Phone fan = new Phone(firstUntrusted(token("rekeyed", "fan", Access.LISTENER)));

        await(() -> fan.state != ListenerState.JOINING);
        assertThat(fan.cause).isNotEqualTo(Cause.BAD_TOKEN);
        fan.awaitNote(LOW_HZ);
    }

    private static TokenSource firstUntrusted(TokenSource good) {
        AtomicInteger calls = new AtomicInteger();
        return () -> calls.incrementAndGet() > 1 ? good.fetch() : good.fetch().replaceFirst("[^.]+$", "A".repeat(86));
    }

    @Test
    void aPlayerEndsIfItsSourceGivesOnlyExpiredTokens() throws Exception {
        operator.run("room", "create", "stale");

        Phone fan = new Phone(expired("stale", "fan", Access.LISTENER));

        await(() -> fan.state == ListenerState.ENDED);
        assertThat(fan.cause).isEqualTo(Cause.TOKEN_EXPIRED);
    }

    @Test
    void aPlayerEndsAndSaysWhyIfItsTokenIsNoToken() throws Exception {
        Phone fan = new Phone(() -> "<html>");

        await(() -> fan.state == ListenerState.ENDED);

        assertThat(fan.cause).isEqualTo(Cause.FAILED);
        assertThat(fan.failure).contains("not a signed JWT");
    }

    @Test
    void aPlayerEndsAndSaysWhyIfItsDeviceOrItsSourceThrowsAnError() throws Exception {
        CompletableFuture<Exception> failure = new CompletableFuture<>();
        AudioOutput.Opener unlinked = () -> {
            throw new UnsatisfiedLinkError("no oboe");
        };
        started.push(Player.start(dir.relayUrl(), PlayerEndToEndTest::hang, unlinked, new PlayerEvents() {
            @Override
            public void onFailure(Exception cause) {
                failure.complete(cause);
            }
        }));
        Phone fan = new Phone(() -> {
            throw new NoClassDefFoundError("no backend");
        });

        assertThat(failure.get(10, TimeUnit.SECONDS)).hasMessageContaining("no oboe");
        await(() -> fan.state == ListenerState.ENDED);
        assertThat(fan.failure).contains("no backend");
    }

    @Test
    void aPlayerWhoseSourceHangsSaysSoAndAsksAgain() throws Exception {
        openRoom("hung", "ann", LOW_HZ);
        AtomicInteger calls = new AtomicInteger();
        TokenSource good = token("hung", "fan", Access.LISTENER);

        Phone fan = new Phone(() -> calls.incrementAndGet() == 1 ? hang() : good.fetch());

        fan.awaitNote(LOW_HZ);
        assertThat(fan.causes).startsWith(Cause.UNREACHABLE);
    }

    @Test
    @Tag("alone")
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void aPlayerWhoseServerIsKilledIsSilentForUnder500Ms() throws Exception {
        openRoom("crash", "ann", LOW_HZ);
        Phone fan = new Phone(token("crash", "fan", Access.LISTENER));
        started.push(() -> operator.run("up"));

        long silentMs = Window.measure("a killed server", window -> {
            if (window.isRepeat()) {
                operator.run("up");
                operator.run(
                        "cluster", "check", "--cell", "cell-1", "--before", root.resolve("cell.json"), "--for-s", 2);
                fan.tuner.notes.clear();
            }
            await(() -> fan.tuner.blocksOf(LOW_HZ) > 300);
            Matcher server = Pattern.compile("cell-1-\\d").matcher(operator.run("room", "listeners", "crash"));
            assertThat(server.find()).isTrue();
            String pid = Files.readString(dir.path().resolve("run/" + server.group() + ".pid"));
            ProcessHandle process =
                    ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow();

            window.open();
            fan.tuner.notes.clear();
            assertThat(process.destroyForcibly()).isTrue();
            await(() -> fan.tuner.blocksOf(LOW_HZ) > 200);
            return 10 * fan.tuner.notes.stream().filter(hz -> hz != LOW_HZ).count();
        });

        System.out.println("silent for " + silentMs + " ms");
        assertThat(silentMs).isLessThan(500);
    }

    @Test
    void aPlayerChangesRoomAndHearsAMutedMicrophoneAsSilence() throws Exception {
        openRoom("final", "ann", LOW_HZ);
        Microphone host = openRoom("after-show", "bo", HIGH_HZ);
        Phone fan = new Phone(token("final", "fan", Access.LISTENER));
        fan.awaitNote(LOW_HZ);

        fan.player.changeRoom(token("after-show", "fan", Access.LISTENER));
        fan.awaitNote(HIGH_HZ);
        host.setMuted(true);
        fan.awaitNote(0);
        host.setMuted(false);
        fan.awaitNote(HIGH_HZ);

        assertThat(fan.state).isNotEqualTo(ListenerState.ENDED);
    }

    @Test
    void theCommandsCarryAMicrophoneToALoudspeakerThroughPulseAudio() throws Exception {
        operator.run("room", "create", "desk");
        operator.run("floor", "grant", "desk", "caster");
        Process deaf = stagecast("listen", "--room", "desk", "--play");
        assertThat(deaf.errorReader().lines()).anyMatch(line -> line.contains("no free device that plays sound"));
        assertThat(deaf.waitFor()).isNotZero();
        withSoundServer(
                "pulseaudio",
                "-n",
                "--daemonize=no",
                "--exit-idle-time=-1",
                "-Lmodule-null-sink sink_name=ear rate=48000 norewinds=1",
                "-Lmodule-null-sink sink_name=mouth rate=48000 norewinds=1",
                "-Lmodule-sine sink=mouth frequency=" + LOW_HZ,
                "-Lmodule-native-protocol-unix auth-anonymous=1 socket=" + root.resolve("sound"));
        await(() -> Files.exists(root.resolve("sound")));

        Process speak = stagecast("speak", "--room", "desk", "--microphone");
        Process listen = stagecast("listen", "--room", "desk", "--play");
        DataInputStream air = new DataInputStream(withSoundServer(
                        "parec",
                        "-d",
                        "ear.monitor",
                        "--format=s16be",
                        "--rate=48000",
                        "--channels=2",
                        "--latency-msec=50")
                .getInputStream());
        Tuner tuner = new Tuner();
        for (short[] block = new short[960]; tuner.blocksOf(LOW_HZ) < 100; tuner.hear(block)) {
            for (int i = 0; i < block.length; i++) {
                block[i] = air.readShort();
            }
        }
        operator.run("room", "end", "desk");

        assertThat(listen.errorReader().lines()).contains("Now speaking: caster");
        assertThat(List.of(listen.waitFor(), speak.waitFor())).containsOnly(0);
    }

    private Process stagecast(String... words) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(words));
        command.addAll(List.of("--dir", dir.path().toString()));
        return withSoundServer(command.toArray(String[]::new));
    }

    /** Its only sound device is this test's own server. */
    private Process withSoundServer(String... command) throws IOException {
        Path alsa = root.resolve("alsa.conf");
        if (!Files.exists(alsa)) {
            Files.writeString(alsa, "pcm.default { type pulse }\n");
        }
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        root.toString(),
                        "XDG_RUNTIME_DIR",
                        root.toString(),
                        "ALSA_CONFIG_PATH",
                        alsa.toString(),
                        "PULSE_SERVER",
                        "unix:" + root.resolve("sound"),
                        "PULSE_SINK",
                        "ear",
                        "PULSE_SOURCE",
                        "mouth.monitor"));
        Process process = builder.start();
        started.push(() -> process.destroyForcibly().waitFor());
        return process;
    }

    private Microphone openRoom(String room, String speaker, int hz) throws IOException {
        operator.run("room", "create", room);
        operator.run("floor", "grant", room, speaker);
        return whistle(token(room, speaker, Access.SPEAKER), hz);
    }

    private Microphone whistle(TokenSource tokens, int hz) throws IOException {
        return whistle(tokens, hz, new MicrophoneEvents() {});
    }

    private Microphone whistle(TokenSource tokens, int hz, MicrophoneEvents events) throws IOException {
        AudioInput.Opener mouth = () -> new AudioInput() {
            private final Crystal crystal = new Crystal();

            @Override
            public void read(short[] block) {
                crystal.await(20);
                whistleInto(block, hz);
            }

            @Override
            public void close() {}
        };
        Microphone microphone = Microphone.start(dir.relayUrl(), tokens, mouth, events);
        started.push(microphone);
        return microphone;
    }

    private static void whistleInto(short[] block, int hz) {
        for (int i = 0; i < block.length; i++) {
            block[i] = (short) (10_000 * Math.sin(2 * Math.PI * hz * i / 48_000));
        }
    }

    private static TokenSource token(String room, String participant, Access access) {
        long nowMs = System.currentTimeMillis();
        return () -> dir.minter().mint(new Claims(participant, room, access, nowMs, nowMs + 600_000));
    }

    private static TokenSource expired(String room, String participant, Access access) {
        long nowMs = System.currentTimeMillis();
        return () -> dir.minter().mint(new Claims(participant, room, access, nowMs - 1_200_000, nowMs - 600_000));
    }

    private static TokenSource thirdTimeLucky(String participant, Access access) {
        AtomicInteger calls = new AtomicInteger();
        return () -> switch (calls.incrementAndGet()) {
            case 1 -> throw new IOException("the backend is down");
            case 2 -> expired("late", participant, access).fetch();
            default -> token("late", participant, access).fetch();
        };
    }

    private static String hang() {
        new Semaphore(0).acquireUninterruptibly();
        throw new AssertionError();
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    /** A device's pace. */
    private static final class Crystal {
        private long dueNs = System.nanoTime();

        void await(int ms) {
            dueNs += ms * 1_000_000L;
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
    }

    /** Tells the note of each stereo block of 10 ms by how often it swings up. */
    private static final class Tuner {
        private final List<Integer> notes = new CopyOnWriteArrayList<>();
        private boolean isUp;

        void hear(short[] block) {
            int swings = 0;
            for (int i = 0; i < block.length; i += 2) {
                swings += !isUp && block[i] > 1000 ? 1 : 0;
                isUp = block[i] > (isUp ? -1000 : 1000);
            }
            notes.add(100 * swings);
        }

        long blocksOf(int hz) {
            return notes.stream().filter(each -> each == hz).count();
        }
    }

    private final class Phone implements PlayerEvents {
        final Tuner tuner = new Tuner();
        final List<String> names = new CopyOnWriteArrayList<>();
        final List<Cause> causes = new CopyOnWriteArrayList<>();
        final Map<String, Long> messages = new ConcurrentHashMap<>();
        final AtomicInteger handsLowered = new AtomicInteger();
        final AtomicInteger devicesOpen = new AtomicInteger();
        volatile List<String> talking = List.of();
        volatile ListenerState state = ListenerState.JOINING;
        volatile Cause cause = Cause.NONE;
        volatile String resumption = "";
        volatile String failure = "";
        final Player player;

        Phone(TokenSource tokens) throws IOException {
            player = Player.start(dir.relayUrl(), tokens, this::openLoudspeaker, this);
            started.push(player);
        }

        /** Until half a second more of it has been played. */
        void awaitNote(int hz) throws InterruptedException {
            long before = tuner.blocksOf(hz);
            await(() -> tuner.blocksOf(hz) >= before + 50);
        }

        @Override
        public void onState(ListenerState newState, Cause why) {
            cause = why;
            causes.add(why);
            state = newState;
        }

        @Override
        public void onTalking(List<String> participants) {
            talking = participants;
        }

        @Override
        public void onSpeakerNamed(String participant) {
            names.add(participant);
        }

        @Override
        public void onHandLowered() {
            handsLowered.incrementAndGet();
        }

        @Override
        public boolean wantsMessages() {
            return true;
        }

        @Override
        public void onMessage(RoomMessage message) {
            messages.put(message.sender().participant() + " " + message.text(), System.nanoTime());
        }

        @Override
        public void onResumption(String newest) {
            resumption = newest;
        }

        @Override
        public void onFailure(Exception why) {
            failure = why.toString();
        }

        private AudioOutput openLoudspeaker() {
            Crystal crystal = new Crystal();
            devicesOpen.incrementAndGet();
            return new AudioOutput() {
                @Override
                public void write(short[] block) {
                    tuner.hear(block);
                    crystal.await(10);
                }

                @Override
                public void close() {
                    devicesOpen.decrementAndGet();
                }
            };
        }
    }
}

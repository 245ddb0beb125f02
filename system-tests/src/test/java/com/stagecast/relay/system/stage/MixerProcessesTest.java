package com.stagecast.relay.system.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.mixer.TrialStage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.MixerMain;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The nodes are in this JVM, so a crash that reached a broker would end the test. The gaps are timed in the simulation. */
@Timeout(180)
@RealTime
class MixerProcessesTest implements ListenerEvents {
    private static final String ROOM = "panel";
    private static final int SILENCE_BYTES = 16;

    /** Each lane's mixer has one, and a spare. */
    private static final int PROCESSES = 4;

    private final List<RunningNode> nodes = new ArrayList<>();
    private final List<Frame> heard = new CopyOnWriteArrayList<>();
    private final List<byte[]> speech = TrialStage.speech(50);
    private Runnable speak = () -> {};

    @AfterEach
    void stop() {
        nodes.forEach(RunningNode::close);
    }

    @Test
    void aStageGoesOnAfterBothOfItsMixersCrashAndAfterBothStall(@TempDir Path folder) throws Exception {
        ClusterFile file = ClusterFile.of(Layout.compact(1, 3, 10, FreePorts.forNodes(6)));
        ClusterDir dir = ClusterDir.create(folder, file);
        for (String name : file.names()) {
            nodes.add(RunningNode.start(dir, name, Hooks.NONE));
        }
        Founding.found(dir);
        await(() -> nodes.stream().allMatch(node -> node.whyNotReady().isEmpty()));
        String admin = token(dir, "test", "", Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            assertThat(api.call(new Write.CreateRoom(ROOM))).isInstanceOf(Answer.Ok.class);
            assertThat(api.call(new Write.SetStage(ROOM, List.of(new StageVoice("ann")))))
                    .isInstanceOf(Answer.Ok.class);
        }
        String ann = token(dir, "ann", ROOM, Access.SPEAKER);
        try (Speaker speaker = Speaker.connect(dir.relayUrl(), ann, new SpeakerEvents() {});
                Listener _ = Listener.join(dir.relayUrl(), token(dir, "fan", ROOM, Access.LISTENER), this)) {
            speak = () -> speaker.send(speech.get(heard.size() % speech.size()), 20_000);
            awaitSound();

            harmAll("-SEGV", "mixer_failures_total:died");
            harmAll("-STOP", "mixer_failures_total:stalled");
        }

        assertThat(heard).extracting(Frame::sequence).isSorted().doesNotHaveDuplicates();
        assertThat(sumOf("frames_mixed_total")).isPositive();
        stop();
        speak = () -> {};
        await(() -> processes().isEmpty());
    }

    private void harmAll(String signal, String counter) throws IOException, InterruptedException {
        await(() -> sumOf("mixer_processes") >= PROCESSES);
        List<ProcessHandle> victims = processes();
        for (ProcessHandle victim : victims) {
            new ProcessBuilder("sh", "-c", "kill " + signal + " " + victim.pid())
                    .start()
                    .waitFor();
        }
        await(() -> sumOf(counter) >= PROCESSES && victims.stream().noneMatch(ProcessHandle::isAlive));
        awaitSound();
    }

    /** More than can have been on its way. */
    private void awaitSound() throws InterruptedException {
        int before = heard.size();
        await(() -> heard.size() >= before + 50);
    }

    private void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            speak.run();
            Thread.sleep(20);
        }
    }

    private static List<ProcessHandle> processes() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains(MixerMain.class.getName()))
                .toList();
    }

    private long sumOf(String counter) {
        return nodes.stream()
                .flatMap(node -> node.counters().values().stream())
                .mapToLong(counters -> counters.snapshot().getOrDefault(counter, 0L))
                .sum();
    }

    private static String token(ClusterDir dir, String name, String room, Access access) throws IOException {
        return dir.minter().mint(FreshClaims.of(name, room, access, Duration.ofHours(1)));
    }

    @Override
    public void onFrame(Frame frame) {
        if (frame.payload().length > SILENCE_BYTES) {
            heard.add(frame);
        }
    }
}

package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.log.ReplicatedState;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** A state that is the list of its commands' first words. The rest of a command is ballast. */
final class Ledger implements ReplicatedState {
    static final String RECOVERED = "recovered";

    final List<String> lines = new ArrayList<>();
    volatile Snapshot beforeWriting = _ -> {};
    volatile Runnable amidRestoring = () -> {};

    @Override
    public byte[] apply(byte[] command) {
        lines.add(new String(command, UTF_8).split(" ", 2)[0]);
        return Integer.toString(lines.size()).getBytes(UTF_8);
    }

    @Override
    public Snapshot snapshot() {
        List<String> copy = List.copyOf(lines);
        return Snapshot.inTurn(
                List.of(beforeWriting, out -> out.write(String.join("\n", copy).getBytes(UTF_8))));
    }

    @Override
    public boolean isBlank() {
        return lines.isEmpty();
    }

    @Override
    public void restore(InputStream in) throws IOException {
        lines.clear();
        amidRestoring.run();
        new String(in.readAllBytes(), UTF_8).lines().forEach(lines::add);
    }

    @Override
    public void onRecovered(long wallMs) {
        lines.add(RECOVERED);
    }
}

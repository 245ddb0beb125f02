package com.stagecast.relay.edge.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Env;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What a node keeps of its RTP registrations for its next run, a line for each. */
public final class Ledger {
    private final Env env;
    private final Store store;
    private final Supplier<List<Line>> lines;
    private final List<Consumer<Boolean>> waiting = new ArrayList<>();
    private boolean writing;

    /** One text that outlives the process, and is as secret as a token. */
    public interface Store {
        /** For an edge that takes no plain RTP. */
        Store NONE = new Store() {
            @Override
            public String found() {
                return "";
            }

            @Override
            public void replace(String text, Consumer<Boolean> done) {
                done.accept(false);
            }
        };

        /** What the last run left. */
        String found();

        /** Must not block. It says on any thread whether the former text is gone for good. */
        void replace(String text, Consumer<Boolean> done);
    }

    /** The speaker is a room's id and a participant, and the credential as in {@link Ingest#open}. */
    record Line(int ssrc, boolean twin, String session, String speaker, long renewedMs, String credential) {
        String write() {
            return ssrc + " " + session + " " + URLEncoder.encode(speaker, UTF_8) + " " + renewedMs + " "
                    + URLEncoder.encode(credential, UTF_8) + (twin ? "" : " own") + "\n";
        }

        static Line read(String text) {
            String[] words = text.split(" ", -1);
            if (words.length != 5 && (words.length != 6 || !words[5].equals("own"))) {
                throw new IllegalArgumentException("not a registration");
            }
            return new Line(
                    Integer.parseInt(words[0]),
                    words.length == 5,
                    words[1],
                    URLDecoder.decode(words[2], UTF_8),
                    Long.parseLong(words[3]),
                    URLDecoder.decode(words[4], UTF_8));
        }
    }

    Ledger(Env env, Store store, Supplier<List<Line>> lines) {
        this.env = env;
        this.store = store;
        this.lines = lines;
    }

    List<Line> found() {
        List<Line> found = new ArrayList<>();
        for (String text : store.found().lines().toList()) {
            try {
                found.add(Line.read(text));
            } catch (IllegalArgumentException damaged) {
                env.counters().dropped("rtp_damaged_registration").increment();
            }
        }
        return found;
    }

    /** Calls back once the lines as they are now, or later ones, have been stored or have failed to be. */
    void save(Consumer<Boolean> done) {
        waiting.add(done);
        writeIfIdle();
    }

    private void writeIfIdle() {
        if (writing || waiting.isEmpty()) {
            return;
        }
        writing = true;
        List<Consumer<Boolean>> served = List.copyOf(waiting);
        waiting.clear();
        store.replace(
                lines.get().stream().map(Line::write).collect(Collectors.joining()),
                saved -> env.post(() -> {
                    writing = false;
                    served.forEach(each -> each.accept(saved));
                    writeIfIdle();
                }));
    }
}

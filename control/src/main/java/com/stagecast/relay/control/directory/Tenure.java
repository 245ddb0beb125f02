package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One unbroken stretch of a voice server's life, as its directory sees it. Its claims end with it. */
public final class Tenure {
    /** The holders of an assignment that only this tenure claims, as nearly all are. */
    final List<Tenure> alone = List.of(this);

    /** Seats that it has lost and not yet given up, with the generations that took them. */
    final Map<Seat, Long> replaced = new LinkedHashMap<>();

    long lastBatch;
    int claims;

    private final String server;
    private final long id;
    private final long nonce;

    Tenure(String server, long id, long nonce) {
        this.server = server;
        this.id = id;
        this.nonce = nonce;
    }

    public String server() {
        return server;
    }

    public long id() {
        return id;
    }

    public long nonce() {
        return nonce;
    }

    public long lastBatch() {
        return lastBatch;
    }

    public int claims() {
        return claims;
    }

    /** The oldest of the seats that it has lost and not yet given up. */
    public List<Seat.At> replaced(int limit) {
        return replaced.entrySet().stream()
                .limit(limit)
                .map(lost -> lost.getKey().at(lost.getValue()))
                .toList();
    }

    void write(Writer out) {
        out.text(server).varint(id).u64(nonce).varint(lastBatch);
        out.list(replaced(Integer.MAX_VALUE), (to, lost) -> lost.write(to));
    }

    static Tenure read(Reader in) {
        Tenure tenure = new Tenure(in.text(), in.varint(), in.u64());
        tenure.lastBatch = in.varint();
        in.list(Seat.At::read).forEach(lost -> tenure.replaced.put(lost.seat(), lost.generation()));
        return tenure;
    }
}

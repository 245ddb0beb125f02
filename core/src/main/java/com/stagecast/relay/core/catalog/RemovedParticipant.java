package com.stagecast.relay.core.catalog;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A participant who was removed from a room. No token that could have been used at {@code atMs} admits them.
 *
 * @param seal by which a cell can prove it to a registry that has lost it, or 0
 */
public record RemovedParticipant(long room, String participant, long atMs, long seal) implements Entry {
    public RemovedParticipant(long room, String participant, long atMs) {
        this(room, participant, atMs, 0);
    }

    /** No cell has this key. */
    public long sealUnder(byte[] coreKey) {
        Writer out = new Writer();
        write(out);
        return new Reader(Keys.derive(coreKey, "removal", out.toBytes())).u64();
    }

    public RemovedParticipant with(long newSeal) {
        return new RemovedParticipant(room, participant, atMs, newSeal);
    }

    /** The same in a room of that name, for which the seal is good only if it is the same room. */
    public RemovedParticipant in(long otherRoom) {
        return new RemovedParticipant(otherRoom, participant, atMs, seal);
    }

    public String key() {
        return key(room, participant);
    }

    /** The issuer's clock may be ahead by the leeway, so a token dated that much later may have been minted before. */
    long admitsFromMs() {
        return atMs + Claims.LEEWAY_MS + 1;
    }

    static String key(long room, String participant) {
        return room + "/" + participant;
    }

    void write(Writer out) {
        out.varint(room).text(participant).varint(atMs);
    }

    static RemovedParticipant read(Reader in) {
        return new RemovedParticipant(in.varint(), in.text(), in.varint());
    }
}

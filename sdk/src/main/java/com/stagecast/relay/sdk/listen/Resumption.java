package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * What a listener knows that gets its successor hearing sooner, and safely. It is only ever a hint: a listener that cannot
 * use it joins by its token. Its text is the unpadded base64url of:
 *
 * <pre>version | token | saved (8) | receipt | ticket? | round trip | servers | doors | fences | CRC-32 (8)</pre>
 *
 * @param token the one that the receipt and the ticket stand in for
 * @param savedMs on the device's own wall clock
 * @param servers of the receipt's cell, with the listener's own first
 * @param doors of other cells too, for when that one is lost with the doors of the URL
 */
record Resumption(
        String token,
        long savedMs,
        Receipt receipt,
        @Nullable Ticket ticket,
        long rttNs,
        List<Address> servers,
        List<Address> doors,
        Fences fences) {
    private static final int VERSION = 1;

    String room() {
        return TokenRoom.of(token);
    }

    String toText() {
        Writer out = new Writer().u8(VERSION).text(token).u64(savedMs);
        out.bytes(receipt.toBytes()).bool(ticket != null);
        if (ticket != null) {
            ticket.write(out);
        }
        fences.write(out.varint(rttNs).list(servers, Writer::address).list(doors, Writer::address));
        out.u64(checksum(out.array(), out.length()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    /** Null if the text is empty, damaged, of another version, of another participant, or older than a ticket lasts. */
    static @Nullable Resumption restore(String text, String token, long wallMs) {
        Resumption saved = text.isEmpty() ? null : parse(text);
        return saved == null
                        || !TokenRoom.participantOf(saved.token).equals(TokenRoom.participantOf(token))
                        || Renewal.hasLapsed(saved.savedMs, wallMs)
                ? null
                : saved;
    }

    private static @Nullable Resumption parse(String text) {
        try {
            Reader in = new Reader(Base64.getUrlDecoder().decode(text.trim()));
            if (in.u8() != VERSION) {
                return null;
            }
            Resumption read = new Resumption(
                    in.text(),
                    in.u64(),
                    Receipt.read(new Reader(in.bytes())),
                    in.bool() ? Ticket.read(in) : null,
                    in.varint(),
                    in.list(Reader::address),
                    in.list(Reader::address),
                    Fences.read(in));
            ListenerMachine.checkToken(read.token);
            return checksum(in.array(), in.position()) == in.u64() ? read : null;
        } catch (MalformedException | IllegalArgumentException e) {
            return null;
        }
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32 sum = new CRC32();
        sum.update(bytes, 0, length);
        return sum.getValue();
    }
}

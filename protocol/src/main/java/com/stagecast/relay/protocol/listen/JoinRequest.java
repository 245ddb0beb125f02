package com.stagecast.relay.protocol.listen;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The body of a listener's hello with a token.
 *
 * @param receipt the last that it was given, or empty if this is its first
 * @param interests see {@link Interests}
 */
public record JoinRequest(String token, byte[] receipt, Takes takes, int interests) {
    private static final int MAX_RECEIPT_BYTES = 273;

    /** Leaves room in a hello for the longest receipt, so that a token that can join can also resume. */
    public static final int MAX_TOKEN_BYTES = Acceptor.MAX_BODY_BYTES - MAX_RECEIPT_BYTES - 4;

    public JoinRequest(String token, byte[] receipt) {
        this(token, receipt, Takes.ONE_STREAM, Interests.NONE);
    }

    /** Stands in for the receipt of a client that has none, and asks a full cell whether its participant has a seat there. */
    public static byte[] guess() {
        return new byte[1];
    }

    public boolean isGuess() {
        return receipt.length == 1;
    }

    /** Throws {@link IllegalArgumentException}, with the cause, unless both fit a hello. */
    public static void checkFits(String token, byte[] receipt) {
        if (token.getBytes(UTF_8).length > MAX_TOKEN_BYTES) {
            throw new IllegalArgumentException("a listener's token may have at most " + MAX_TOKEN_BYTES + " bytes");
        }
        if (receipt.length > MAX_RECEIPT_BYTES) {
            throw new IllegalArgumentException("that is not a receipt: it has over " + MAX_RECEIPT_BYTES + " bytes");
        }
    }

    public byte[] toBytes() {
        Writer out = takes.write(new Writer().text(token).bytes(receipt), interests);
        // The longest token and the longest receipt leave no room for the last bytes. A join can do without a receipt.
        return out.length() > Acceptor.MAX_BODY_BYTES && receipt.length > 0
                ? new JoinRequest(token, new byte[0], takes, interests).toBytes()
                : out.toBytes();
    }

    public static JoinRequest read(Reader in) {
        return new JoinRequest(in.text(), in.bytes(), Takes.read(in), Interests.read(in));
    }
}

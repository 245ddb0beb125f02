package com.stagecast.relay.sdk.locate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.name.Names;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JWT's room and participant, so that an application need not be given a JSON library for two strings. It
 * checks nothing: the server reads the token properly, and the room only decides whom the client asks.
 */
public final class TokenRoom {
    /** A JSON string, with its colon if it is a key, or a bracket. */
    private static final Pattern PART = Pattern.compile("\"((?:[^\"\\\\]++|\\\\.)*+)\"(\\s*:)?|[\\[\\]{},]");

    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|([\"\\\\/])|.)");

    /** A JWT should have no padding, but servers take it. */
    private static final Pattern BASE64_URL = Pattern.compile("([A-Za-z0-9_-]++)={0,2}");

    private TokenRoom() {}

    /** Throws {@link IllegalArgumentException}, with the cause, if the token names no room. */
    public static String of(String token) {
        String room = claim(token, "room");
        if (room == null) {
            throw new IllegalArgumentException("the token has no 'room'");
        }
        return Names.room(room);
    }

    /** Its {@code sub} claim as it is written, or empty if it has none. */
    public static String participantOf(String token) {
        String participant = claim(token, "sub");
        return participant == null ? "" : participant;
    }

    /** Whether both are for one participant in one room. */
    public static boolean nameTheSame(String token, String other) {
        return of(token).equals(of(other)) && participantOf(token).equals(participantOf(other));
    }

    public static boolean maySpeak(String token) {
        return "speaker".equals(claim(token, "role"));
    }

    private static @Nullable String claim(String token, String name) {
        Matcher part = PART.matcher(claims(token));
        int depth = 0;
        boolean isWanted = false;
        while (part.find()) {
            String text = part.group(1);
            if (text == null) {
                depth += "{[".contains(part.group()) ? 1 : "}]".contains(part.group()) ? -1 : 0;
            } else if (isWanted) {
                return unescape(text);
            }
            isWanted = depth == 1 && part.group(2) != null && unescape(text).equals(name);
        }
        return null;
    }

    private static String claims(String token) {
        String[] parts = token.split("\\.", -1);
        Matcher encoded = BASE64_URL.matcher(parts.length == 3 ? parts[1] : "");
        if (!encoded.matches() || encoded.group(1).length() % 4 == 1) {
            throw new IllegalArgumentException("the token is not a signed JWT");
        }
        return new String(Base64.getUrlDecoder().decode(encoded.group(1)), UTF_8);
    }

    /** The other escapes stand for control characters, which no name may hold, so any one of those will do. */
    private static String unescape(String text) {
        StringBuilder plain = new StringBuilder();
        int from = 0;
        for (Matcher escape = ESCAPE.matcher(text); escape.find(); from = escape.end()) {
            plain.append(text, from, escape.start());
            if (escape.group(1) != null) {
                plain.append((char) Integer.parseInt(escape.group(1), 16));
            } else {
                plain.append(escape.group(2) != null ? escape.group(2) : "\n");
            }
        }
        return plain.append(text, from, text.length()).toString();
    }
}

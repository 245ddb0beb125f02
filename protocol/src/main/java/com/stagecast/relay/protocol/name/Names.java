package com.stagecast.relay.protocol.name;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.regex.Pattern;

/**
 * The rules for names. Each method returns the name in the one form in which it is stored and compared, or throws
 * {@link IllegalArgumentException} with the cause. The cause never quotes the name, which may be anything.
 */
public final class Names {
    /** The longest name of a room or a participant, in UTF-8. */
    public static final int MAX_BYTES = 128;

    /** The longest name of a node or a cell. Both are in a certificate, which must fit the answer to a probe. */
    public static final int MAX_LABEL_LENGTH = 40;

    /** The longest name of a reaction, in UTF-8. */
    public static final int MAX_REACTION_BYTES = 32;

    /** The participant that holds a room's floor for the voices of its stage. No token lets anybody speak under this name. */
    public static final String STAGE = "@stage";

    private static final Pattern LABEL = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

    private Names() {}

    public static String room(String name) {
        return text("a room's name", name, MAX_BYTES);
    }

    public static String participant(String name) {
        return text("a participant's name", name, MAX_BYTES);
    }

    public static String reaction(String name) {
        return text("a reaction's name", name, MAX_REACTION_BYTES);
    }

    public static String node(String name) {
        return label("a node's name", name);
    }

    public static String cell(String name) {
        return label("a cell's name", name);
    }

    /** Keyboards and file systems disagree on whether an accent is its own character, so both forms mean one name. */
    private static String text(String what, String name, int maxBytes) {
        String composed = Normalizer.normalize(name, Normalizer.Form.NFC);
        if (composed.isEmpty() || composed.getBytes(UTF_8).length > maxBytes) {
            throw new IllegalArgumentException(what + " must have 1 to " + maxBytes + " bytes of UTF-8");
        }
        if (composed.codePoints().anyMatch(Names::isUnprintable)) {
            throw new IllegalArgumentException(what + " must not hold control characters or broken Unicode");
        }
        if (Character.isSpaceChar(composed.charAt(0))
                || Character.isSpaceChar(composed.charAt(composed.length() - 1))) {
            throw new IllegalArgumentException(what + " must not start or end with a space");
        }
        if (composed.equals(".") || composed.equals("..")) {
            throw new IllegalArgumentException(what + " must not be '.' or '..', which a URL's path cannot carry");
        }
        return composed;
    }

    /** U+FFFD is what a decoder makes of bytes that are not UTF-8, so different inputs would share one name. */
    private static boolean isUnprintable(int codePoint) {
        int type = Character.getType(codePoint);
        return type == Character.CONTROL
                || type == Character.SURROGATE
                || type == Character.LINE_SEPARATOR
                || type == Character.PARAGRAPH_SEPARATOR
                || codePoint == 0xfffd;
    }

    private static String label(String what, String name) {
        if (name.length() > MAX_LABEL_LENGTH || !LABEL.matcher(name).matches()) {
            throw new IllegalArgumentException(what + " must be 1 to " + MAX_LABEL_LENGTH
                    + " ASCII letters, digits, '.', '_' or '-', and start with a letter or a digit");
        }
        return name;
    }
}

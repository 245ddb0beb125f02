package com.stagecast.relay.cli.audio;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/** Makes what a stranger sent safe to print on one line: nothing in it can move the cursor, or reorder or hide the text around it. */
final class TerminalText {
    /** Scripts and emoji need these two, which change only how their neighbours are drawn. */
    private static final String JOINERS = "\u200c\u200d";

    private TerminalText() {}

    static String of(String text) {
        StringBuilder safe = new StringBuilder();
        text.codePoints().forEach(each -> safe.append(escape(each)));
        return safe.toString();
    }

    /** A byte that is not part of UTF-8 is shown as {@code \xNN}. */
    static String of(byte[] data) {
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer in = ByteBuffer.wrap(data);
        CharBuffer text = CharBuffer.allocate(data.length);
        StringBuilder safe = new StringBuilder();
        while (in.hasRemaining()) {
            boolean isStuck = decoder.reset().decode(in, text.clear(), true).isError();
            safe.append(of(text.flip().toString())).append(isStuck ? "\\x%02x".formatted(in.get()) : "");
        }
        return safe.toString();
    }

    private static String escape(int character) {
        boolean isInvisible = switch (Character.getType(character)) {
            case Character.CONTROL, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR -> true;
            case Character.FORMAT -> JOINERS.indexOf(character) < 0;
            default -> false;
        };
        return switch (character) {
            case '\\' -> "\\\\";
            case '\n' -> "\\n";
            case '\t' -> "\\t";
            default -> isInvisible ? "\\u{%x}".formatted(character) : Character.toString(character);
        };
    }
}

package com.stagecast.relay.clib.standin;

import com.stagecast.relay.protocol.wire.Writer;

/** TeaVM's decoder takes any text, or throws the wrong exception, where the JDK's refuses it. */
public final class Base64 {
    private static final String COMMON = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
    private static final String FOR_URLS = COMMON + "-_";

    private Base64() {}

    public static Encoder getEncoder() {
        return new Encoder(COMMON + "+/", true);
    }

    public static Encoder getUrlEncoder() {
        return new Encoder(FOR_URLS, true);
    }

    public static Decoder getUrlDecoder() {
        return new Decoder();
    }

    /** Writes six bits a letter. */
    public record Encoder(String alphabet, boolean pads) {
        public Encoder withoutPadding() {
            return new Encoder(alphabet, false);
        }

        public String encodeToString(byte[] bytes) {
            StringBuilder text = new StringBuilder();
            for (int bit = 0; bit < 8 * bytes.length; bit += 6) {
                int at = bit / 8;
                int pair = ((bytes[at] & 0xff) << 8) | (at + 1 < bytes.length ? bytes[at + 1] & 0xff : 0);
                text.append(alphabet.charAt((pair >> (10 - bit % 8)) & 63));
            }
            return text + "=".repeat(pads ? -text.length() & 3 : 0);
        }
    }

    /** Takes the right padding, or none. */
    public static final class Decoder {
        public byte[] decode(String text) {
            int letters = text.indexOf('=') < 0 ? text.length() : text.indexOf('=');
            String padding = text.substring(letters);
            if (letters % 4 == 1 || !(padding.isEmpty() || padding.equals("=".repeat(-letters & 3)))) {
                throw new IllegalArgumentException("a base64 text has a wrong end");
            }
            Writer bytes = new Writer();
            for (int i = 0, bits = 0; i < letters; i++) {
                int value = FOR_URLS.indexOf(text.charAt(i));
                if (value < 0) {
                    throw new IllegalArgumentException("a base64 text has a wrong character");
                }
                bits = (bits << 6) | value;
                if (i % 4 > 0) {
                    bytes.u8((bits >> (6 - 2 * (i % 4))) & 0xff);
                }
            }
            return bytes.toBytes();
        }
    }
}

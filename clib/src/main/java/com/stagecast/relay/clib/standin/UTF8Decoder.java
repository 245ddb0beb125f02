package com.stagecast.relay.clib.standin;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/** Decodes whole texts as the JDK does. TeaVM's takes overlong forms, and can swallow a good byte behind a bad one. */
public final class UTF8Decoder extends CharsetDecoder {
    public UTF8Decoder(Charset charset) {
        super(charset, 1, 1);
    }

    @Override
    protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
        while (in.hasRemaining()) {
            int start = in.position();
            int point = next(in);
            if (out.remaining() < Character.charCount(point)) {
                in.position(start);
                return CoderResult.OVERFLOW;
            }
            out.put(Character.toChars(point));
        }
        return CoderResult.UNDERFLOW;
    }

    private static int next(ByteBuffer in) {
        int first = in.get() & 0xff;
        if (first < 0xc2 || first > 0xf4) {
            return first < 0x80 ? first : 0xfffd;
        }
        int following = first < 0xe0 ? 1 : first < 0xf0 ? 2 : 3;
        int point = first & (0x3f >> following);
        int least = first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80;
        int most = first == 0xf4 ? 0x8f : 0xbf;
        for (; following > 0; following--, least = 0x80, most = 0xbf) {
            int value = in.hasRemaining() ? in.get(in.position()) & 0xff : 0;
            if (value < least || value > most) {
                return 0xfffd;
            }
            point = (point << 6) | (in.get() & 0x3f);
        }
        return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE ? 0xfffd : point;
    }
}

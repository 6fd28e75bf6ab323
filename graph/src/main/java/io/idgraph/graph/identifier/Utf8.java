package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** Strict UTF-8. The usual decoding replaces bad bytes, which would make one text of two. */
public final class Utf8 {
    private Utf8() {}

    /** Does not allocate for ASCII. */
    public static boolean isValid(byte[] text, int start, int end) {
        return Ascii.isAscii(text, start, end) || decode(text, start, end) != null;
    }

    /** Null if the bytes are not valid. */
    static @Nullable String decode(byte[] text, int start, int end) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(text, start, end - start))
                    .toString();
        } catch (CharacterCodingException e) {
            return null;
        }
    }
}

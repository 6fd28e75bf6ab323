package io.idgraph.control.identity;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.regex.Pattern;

/**
 * What {@code mark-restored --token} says of a directory.
 *
 * @param token gathers the nodes of one restore
 * @param keepsKeys whether the tenants' keys go on working, though later revocations may be lost
 * @param afterPosition a position that all later ones must pass, or 0
 */
public record RestoreMark(String token, boolean keepsKeys, long afterPosition) {
    private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._-]{1,64}");
    private static final int POSITION_BITS_IN_ERA = 21;

    /** Leaves room for later generations. */
    private static final long POSITION_MAX = 1L << (30 + POSITION_BITS_IN_ERA);

    public RestoreMark {
        if (!TOKEN.matcher(token).matches()) {
            throw new IllegalArgumentException("a token is 1 to 64 letters, digits, dots, hyphens and underscores");
        }
        if (afterPosition < 0 || afterPosition > POSITION_MAX) {
            throw new IllegalArgumentException("the position must be between 0 and " + POSITION_MAX);
        }
    }

    static RestoreMark read(ByteReader in) {
        try {
            return new RestoreMark(in.string(), in.bool(), in.varint());
        } catch (IllegalArgumentException e) {
            throw new MalformedException("a restore's mark is invalid: " + e.getMessage());
        }
    }

    void writeTo(ByteWriter out) {
        out.string(token).bool(keepsKeys).varint(afterPosition);
    }

    long afterEra() {
        return afterPosition >>> POSITION_BITS_IN_ERA;
    }

    RestoreMark after(int era) {
        return new RestoreMark(
                token, keepsKeys, Math.clamp((long) era << POSITION_BITS_IN_ERA, afterPosition, POSITION_MAX));
    }
}

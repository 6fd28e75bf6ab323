package io.idgraph.graph.profile;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Turns a tenant's ID counter into public text and back. The counter is scrambled one to one, by a Feistel network
 * under the tenant's key, so an ID tells nothing of how many there are and a mistyped one is almost never another's.
 */
public final class ProfileIds {
    /** No profile has this counter. */
    public static final long NONE = 0;

    private static final String PREFIX = "p";
    private static final Pattern TEXT = Pattern.compile(PREFIX + "[0-9a-f]{16}");
    private static final long COUNTER_END = 1L << 46;
    private static final int ROUNDS = 4;
    private static final int DIGITS = 16;

    /** A counter's low bits only rise, and give the key of its record. The rest are its series. */
    private static final int NUMBER_BITS = Keys.BITS;

    private static final long SERIES_COUNT = Long.MAX_VALUE >>> NUMBER_BITS;

    private final Hasher64 hasher;

    public ProfileIds(Keys keys) {
        hasher = Hashing.komihash5_0(keys.seed());
    }

    /** The counter with this number in the series of a leap. Leaps less than nine hours apart never share one. */
    public static long inSeries(long leapSeconds, long number) {
        return (1 + leapSeconds % SERIES_COUNT) << NUMBER_BITS | number;
    }

    /** A counter past this one, and past what lost entries can have added. Its series is the last, so it is above any earlier. */
    public static long farPast(long counter) {
        return SERIES_COUNT << NUMBER_BITS | (numberOf(counter) + (1L << Integer.SIZE));
    }

    /** 0 until the tenant has leapt. */
    public static long seriesOf(long counter) {
        return counter >>> NUMBER_BITS;
    }

    public static long numberOf(long counter) {
        return counter & (Keys.END - 1);
    }

    public String text(long counter) {
        return textOf(scrambled(counter));
    }

    /** The bits that the ID's text shows. */
    public long scrambled(long counter) {
        long bits = counter;
        for (int round = 0; round < ROUNDS; round++) {
            bits = Long.rotateLeft(mix(bits, round), Integer.SIZE);
        }
        return bits;
    }

    public static String textOf(long scrambled) {
        ByteWriter text = writeText(scrambled, new ByteWriter(1 + DIGITS));
        return new String(text.array(), 0, text.size(), StandardCharsets.ISO_8859_1);
    }

    public static ByteWriter writeText(long scrambled, ByteWriter out) {
        out.u8(PREFIX.charAt(0));
        for (int digit = DIGITS - 1; digit >= 0; digit--) {
            out.u8(HexFormat.of().toLowHexDigit((int) (scrambled >>> (4 * digit))));
        }
        return out;
    }

    public static boolean isWellFormed(String text) {
        return TEXT.matcher(text).matches();
    }

    /** For text that {@link #isWellFormed}. */
    public static long scrambledIn(String text) {
        return HexFormat.fromHexDigitsToLong(text, PREFIX.length(), text.length());
    }

    /** The counter behind an ID, or {@link #NONE} if the text cannot be an ID of this tenant. */
    public long counter(String text) {
        if (!isWellFormed(text)) {
            return NONE;
        }
        long bits = scrambledIn(text);
        for (int round = ROUNDS - 1; round >= 0; round--) {
            bits = mix(Long.rotateLeft(bits, Integer.SIZE), round);
        }
        return bits > 0 && numberOf(bits) < COUNTER_END ? bits : NONE;
    }

    /** Changes the high half by a function of the low half, so doing it twice undoes it. */
    private long mix(long bits, int round) {
        return bits ^ hasher.hashIntIntIntToLong((int) bits, round, ROUNDS) << Integer.SIZE;
    }
}

package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.wire.LittleEndian;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that a format reads, as the constants of an enum whose last stands for any other. A name that is followed at
 * once by its colon is told from two words, with no search for its end.
 */
final class KnownNames<F extends Enum<F>> {
    static final int BYTES_READ = 2 * Long.BYTES;
    private static final int SLOTS = 64;

    /** A name with its quotes and colon. */
    record Known<F>(F field, byte[] name, int length, long first, long firstMask, long second, long secondMask) {}

    private final List<Known<F>> all;
    private final F other;

    @SuppressWarnings("unchecked")
    private final @Nullable Known<F>[] bySlot = (Known<F>[]) new Known<?>[SLOTS];

    /** Each name has 2 to 13 letters. */
    KnownNames(F[] fields) {
        other = fields[fields.length - 1];
        all = Stream.of(fields).limit(fields.length - 1).map(KnownNames::known).toList();
        all.forEach(known -> bySlot[slotOf(known.first)] = known);
    }

    /** Null unless one stands here in its usual form. The array must have {@link #BYTES_READ} bytes from there. */
    @Nullable
    Known<F> at(byte[] bytes, int offset) {
        long first = LittleEndian.getLong(bytes, offset);
        long second = LittleEndian.getLong(bytes, offset + Long.BYTES);
        Known<F> known = bySlot[slotOf(first)];
        return known != null && (first & known.firstMask) == known.first && (second & known.secondMask) == known.second
                ? known
                : null;
    }

    /** The field that the scanner's text names. */
    F named(JsonScanner json) {
        for (Known<F> known : all) {
            if (json.textIs(known.name)) {
                return known.field;
            }
        }
        return other;
    }

    private static <F extends Enum<F>> Known<F> known(F field) {
        String name = field.name().toLowerCase(Locale.ROOT);
        int length = name.length() + "\"\":".length();
        byte[] text = Arrays.copyOf(('"' + name + "\":").getBytes(US_ASCII), BYTES_READ);
        byte[] mask = new byte[BYTES_READ];
        Arrays.fill(mask, 0, length, (byte) -1);
        return new Known<>(
                field,
                name.getBytes(US_ASCII),
                length,
                LittleEndian.getLong(text, 0),
                LittleEndian.getLong(mask, 0),
                LittleEndian.getLong(text, Long.BYTES),
                LittleEndian.getLong(mask, Long.BYTES));
    }

    /** By the three bytes after the quote. Of two names with one slot, one is only found more slowly. */
    private static int slotOf(long first) {
        return (int) ((first >>> 8) + (first >>> 16) + (first >>> 24)) & (SLOTS - 1);
    }
}

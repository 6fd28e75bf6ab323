package io.idgraph.connectors.file;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the times that warehouses write: 13 digits, or {@code 2026-01-31T09:30:00} with any fraction and offset. A
 * {@code DateTimeFormatter} takes longer over one than an import over the rest of its row.
 */
final class UsualTimes {
    private static final String SHAPE = "0000-00-00T00:00:00";
    private static final int DIGITS_OF_MILLIS = 13;
    private static final int DECIMALS_MAX = 9;

    private UsualTimes() {}

    /** Empty for any other text, though that may be a time too. */
    static OptionalLong millis(String text, ZoneId unnamed) {
        if (text.length() == DIGITS_OF_MILLIS && digitsEnd(text, 0) == DIGITS_OF_MILLIS) {
            return OptionalLong.of(Long.parseLong(text));
        }
        if (!hasShapeAt(text, 0, SHAPE)) {
            return OptionalLong.empty();
        }
        int end = SHAPE.length();
        int millis = 0;
        if (text.startsWith(".", end)) {
            int first = end + 1;
            end = Math.min(digitsEnd(text, first), first + DECIMALS_MAX);
            for (int i = first; i < first + 3; i++) {
                millis = 10 * millis + (i < end ? text.charAt(i) - '0' : 0);
            }
        }
        try {
            ZoneId zone = end == text.length() ? unnamed : offsetAt(text, end);
            var local = LocalDateTime.of(
                    100 * pair(text, 0) + pair(text, 2),
                    pair(text, 5),
                    pair(text, 8),
                    pair(text, 11),
                    pair(text, 14),
                    pair(text, 17));
            return zone == null ? OptionalLong.empty() : OptionalLong.of(1000 * secondsOf(local, zone) + millis);
        } catch (DateTimeException e) {
            return OptionalLong.empty();
        }
    }

    private static long secondsOf(LocalDateTime local, ZoneId zone) {
        return zone instanceof ZoneOffset offset
                ? local.toEpochSecond(offset)
                : local.atZone(zone).toEpochSecond();
    }

    private static @Nullable ZoneOffset offsetAt(String text, int at) {
        int length = text.length() - at;
        if ((length == 1 && text.charAt(at) == 'Z') || (length == 4 && text.endsWith(" UTC"))) {
            return ZoneOffset.UTC;
        }
        int sign = text.charAt(at) == '+' ? 1 : text.charAt(at) == '-' ? -1 : 0;
        boolean hasMinutes = length == 6 && hasShapeAt(text, at + 1, "00:00");
        if (sign == 0 || !(hasMinutes || (length == 3 && hasShapeAt(text, at + 1, "00")))) {
            return null;
        }
        return ZoneOffset.ofHoursMinutes(sign * pair(text, at + 1), hasMinutes ? sign * pair(text, at + 4) : 0);
    }

    /** In a shape, 0 is any digit, and T may be a space. */
    private static boolean hasShapeAt(String text, int at, String shape) {
        boolean fits = text.length() >= at + shape.length();
        for (int i = 0; fits && i < shape.length(); i++) {
            char wanted = shape.charAt(i);
            char found = text.charAt(at + i);
            fits = wanted == '0'
                    ? SpreadsheetCells.isDigit(text, at + i)
                    : found == wanted || (wanted == 'T' && found == ' ');
        }
        return fits;
    }

    private static int digitsEnd(String text, int from) {
        int end = from;
        while (end < text.length() && SpreadsheetCells.isDigit(text, end)) {
            end++;
        }
        return end;
    }

    private static int pair(String text, int at) {
        return 10 * (text.charAt(at) - '0') + (text.charAt(at + 1) - '0');
    }
}

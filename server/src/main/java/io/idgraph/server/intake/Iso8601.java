package io.idgraph.server.intake;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The forms of ISO 8601 beyond RFC 3339, all of which Segment takes. A time without a zone is in UTC. */
final class Iso8601 {
    private static final Pattern FORM = Pattern.compile(
            "(?<year>\\d{4})-?(?:(?<month>\\d\\d)-?(?<day>\\d\\d)|W(?<week>\\d\\d)-?(?<weekday>\\d)|(?<ordinal>\\d{3}))"
                    + "(?:[T ](?<hour>[01]\\d|2[0-4])(?::?(?<minute>[0-5]\\d)(?::?(?<second>[0-5]\\d|60)"
                    + "(?:[.,](?<fraction>\\d+))?)?)?)?"
                    + " ?(?:Z|UTC|GMT|(?<offset>[+-]\\d\\d(?::?\\d\\d)?))?(?:\\[[\\w/+-]+])?");

    private Iso8601() {}

    /** Epoch milliseconds, or {@link Timestamps#INVALID}. */
    static long parse(String text) {
        Matcher time = FORM.matcher(upperCase(text.strip()));
        // A region's name without its offset would have to be looked up in rules that change.
        if (!time.matches() || (text.contains("[") && time.group("offset") == null && !text.contains("Z["))) {
            return Timestamps.INVALID;
        }
        String fraction = Objects.requireNonNullElse(time.group("fraction"), "") + "000";
        Duration sinceMidnight = Duration.ofHours(number(time, "hour"))
                .plusMinutes(number(time, "minute"))
                .plusSeconds(number(time, "second"))
                .plusMillis(Integer.parseInt(fraction.substring(0, 3)));
        try {
            ZoneOffset offset = ZoneOffset.of(Objects.requireNonNullElse(time.group("offset"), "Z"));
            return date(time)
                    .atStartOfDay()
                    .plus(sinceMidnight)
                    .toInstant(offset)
                    .toEpochMilli();
        } catch (DateTimeException e) {
            return Timestamps.INVALID;
        }
    }

    private static LocalDate date(Matcher time) {
        if (time.group("week") != null) {
            String weekDate = time.group("year") + "-W" + time.group("week") + '-' + time.group("weekday");
            return LocalDate.parse(weekDate, DateTimeFormatter.ISO_WEEK_DATE);
        }
        return time.group("ordinal") != null
                ? LocalDate.ofYearDay(number(time, "year"), number(time, "ordinal"))
                : LocalDate.of(number(time, "year"), number(time, "month"), number(time, "day"));
    }

    private static int number(Matcher time, String part) {
        return Integer.parseInt(Objects.requireNonNullElse(time.group(part), "0"));
    }

    /** One character at a time, since the JDK copies its whole result for each that becomes two. */
    private static String upperCase(String text) {
        var upper = new StringBuilder(text.length());
        text.codePoints()
                .forEach(point -> upper.append(Character.toString(point).toUpperCase(Locale.ROOT)));
        return upper.toString();
    }
}

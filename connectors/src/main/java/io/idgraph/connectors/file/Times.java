package io.idgraph.connectors.file;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the cells of a {@code ts} column. A form such as 01/02/2026 is never guessed at. */
public final class Times {
    /**
     * Shorter numbers are epoch seconds, 20260102 or a spreadsheet's day count far more often than early 1970, and
     * 202601021030 is a date far more often than a time in 1976.
     */
    private static final Pattern EPOCH_MILLIS = Pattern.compile("0|(?!(19|20)\\d{10}$)-?\\d{11,15}");

    private static final Pattern UNIVERSAL = Pattern.compile("(?i)(?<![a-z])(UTC|GMT)(?![a-z])");

    private static final DateTimeFormatter ISO = strict(new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("[['T'][ ]")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[ ][XXX][X]['UTC']]"));

    private final @Nullable DateTimeFormatter custom;
    private final ZoneId zone;

    /**
     * @param pattern in the letters of {@link DateTimeFormatter}; null for epoch milliseconds and ISO 8601
     * @param zone of times that name none
     */
    public Times(@Nullable String pattern, ZoneId zone) {
        this.custom = pattern == null
                ? null
                : strict(new DateTimeFormatterBuilder()
                        .parseCaseInsensitive()
                        .appendPattern(pattern)
                        .parseDefaulting(ChronoField.ERA, 1));
        this.zone = zone;
    }

    boolean hasPattern() {
        return custom != null;
    }

    /** Empty if the text is not a time. */
    public OptionalLong millis(String cell) {
        OptionalLong usual = custom == null ? UsualTimes.millis(cell, zone) : OptionalLong.empty();
        return usual.isPresent() ? usual : parse(cell);
    }

    OptionalLong parse(String cell) {
        if (custom == null && EPOCH_MILLIS.matcher(cell).matches()) {
            return OptionalLong.of(Long.parseLong(cell));
        }
        try {
            TemporalAccessor parsed = Objects.requireNonNullElse(custom, ISO).parse(cell);
            if (custom != null && (hasPartOfATime(parsed) || hasGuessedZone(parsed, cell))) {
                return OptionalLong.empty();
            }
            ZoneId unnamed = cell.regionMatches(true, cell.length() - 3, "UTC", 0, 3) ? ZoneId.of("UTC") : zone;
            return OptionalLong.of(ZonedDateTime.of(
                            LocalDate.from(parsed),
                            Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT),
                            Objects.requireNonNullElse(parsed.query(TemporalQueries.zone()), unnamed))
                    .toInstant()
                    .toEpochMilli());
        } catch (DateTimeException | ArithmeticException e) {
            return OptionalLong.empty();
        }
    }

    /** As with an hour of the half day that has no AM or PM. */
    private static boolean hasPartOfATime(TemporalAccessor parsed) {
        return parsed.query(TemporalQueries.localTime()) == null
                && Stream.of(ChronoField.values()).anyMatch(field -> field.isTimeBased() && parsed.isSupported(field));
    }

    /** IST is India, Ireland or Israel, and Java picks Iceland. */
    private static boolean hasGuessedZone(TemporalAccessor parsed, String cell) {
        ZoneId named = parsed.query(TemporalQueries.zoneId());
        if (named == null || named instanceof ZoneOffset) {
            return false;
        }
        return !(named.getId().contains("/") && cell.contains(named.getId()))
                && !UNIVERSAL.matcher(cell).find();
    }

    private static DateTimeFormatter strict(DateTimeFormatterBuilder format) {
        return format.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }
}

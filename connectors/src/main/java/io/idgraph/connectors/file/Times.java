package io.idgraph.connectors.file;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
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
import org.jspecify.annotations.Nullable;

/** Reads the cells of a {@code ts} column. A form such as 01/02/2026 is never guessed at. */
public final class Times {
    /** Shorter numbers are epoch seconds, 20260102 or a spreadsheet's day count far more often than early 1970. */
    private static final Pattern EPOCH_MILLIS = Pattern.compile("0|-?\\d{11,15}");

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

    /** Empty if the text is not a time. */
    public OptionalLong millis(String cell) {
        if (custom == null && EPOCH_MILLIS.matcher(cell).matches()) {
            return OptionalLong.of(Long.parseLong(cell));
        }
        try {
            TemporalAccessor parsed = Objects.requireNonNullElse(custom, ISO).parse(cell);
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

    private static DateTimeFormatter strict(DateTimeFormatterBuilder format) {
        return format.toFormatter(Locale.ENGLISH).withResolverStyle(ResolverStyle.STRICT);
    }
}

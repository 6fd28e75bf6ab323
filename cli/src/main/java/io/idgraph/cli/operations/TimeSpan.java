package io.idgraph.cli.operations;

import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads and writes spans such as {@code 7d}. */
final class TimeSpan implements ITypeConverter<Duration> {
    private static final Pattern SPAN = Pattern.compile("([1-9]\\d{0,8})([dhms])");
    private static final String UNITS = "dhms";
    private static final List<Long> SECONDS = List.of(86_400L, 3_600L, 60L, 1L);

    @Override
    public Duration convert(String text) {
        Matcher span = SPAN.matcher(text);
        if (!span.matches()) {
            throw new TypeConversionException("give a number and a unit, such as 7d, 12h, 30m or 90s");
        }
        return Duration.ofSeconds(Long.parseLong(span.group(1)) * SECONDS.get(UNITS.indexOf(span.group(2))));
    }

    static String textOf(long seconds) {
        int unit = 0;
        while (seconds % SECONDS.get(unit) != 0) {
            unit++;
        }
        return seconds / SECONDS.get(unit) + UNITS.substring(unit, unit + 1);
    }
}

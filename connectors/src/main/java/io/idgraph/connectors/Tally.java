package io.idgraph.connectors;

import io.idgraph.client.Result;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Counts results by status. Not thread-safe. */
public final class Tally {
    private final Map<Result.Status, Long> counts = new EnumMap<>(Result.Status.class);
    private long total;
    private long ignoredIdentifiers;

    public void add(Result result) {
        counts.merge(result.status(), 1L, Long::sum);
        total++;
        ignoredIdentifiers += result.ignored().size();
    }

    public long total() {
        return total;
    }

    public long count(Result.Status status) {
        return counts.getOrDefault(status, 0L);
    }

    /** Such as {@code 1,002 events: 1,000 applied, 2 refused}. */
    @Override
    public String toString() {
        String statuses = counts.entrySet().stream()
                .map(entry -> phrase(entry.getValue(), entry.getKey().label()))
                .collect(Collectors.joining(", "));
        String ignored = phrase(ignoredIdentifiers, ignoredIdentifiers == 1 ? "value ignored" : "values ignored");
        return phrase(total, total == 1 ? "event" : "events")
                + (total == 0 ? "" : ": " + statuses)
                + (ignoredIdentifiers == 0 ? "" : "; " + ignored);
    }

    private static String phrase(long count, String what) {
        return String.format(Locale.ROOT, "%,d %s", count, what);
    }
}

package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A row with numbers that may be an office's. The rules let no phone join two profiles that both have an email, but the
 * row's email need not get into the row's profile. So the numbers follow the rest of the row, paired with that email alone.
 */
public record OfficeRow(String email, List<String> numbers) {
    Event withoutNumbers(Event whole) {
        List<String> rest = new ArrayList<>(whole.identifiers());
        // One at a time, since the mobile may be the same number.
        numbers.forEach(rest::remove);
        return naming(whole, rest);
    }

    List<Event> linksOfNumbers(Event whole) {
        return numbers.stream()
                .map(number -> naming(whole, List.of(email, number)))
                .toList();
    }

    /** If not, the numbers could go to somebody else who has that email. A write key is not told which pairs are held. */
    static boolean keptItsEmail(Result rest) {
        return switch (rest.status()) {
            case APPLIED, SAVED -> true;
            case HELD ->
                !rest.held().isEmpty()
                        && rest.held().stream()
                                .allMatch(held -> held.pair().stream().anyMatch(OfficeRow::isWeak));
            default -> false;
        };
    }

    /** The row's result, from those of two of its events. */
    static Result combine(Result first, Result second) {
        Result worse = Collections.max(List.of(first, second), Comparator.comparingInt(OfficeRow::gravity));
        return new Result(
                worse.status(),
                worse.position(),
                worse.reason(),
                worse.message(),
                Stream.concat(first.held().stream(), second.held().stream()).toList(),
                Stream.concat(first.ignored().stream(), second.ignored().stream())
                        .distinct()
                        .toList(),
                false);
    }

    private static int gravity(Result result) {
        return List.of(Result.Status.STALE, Result.Status.HELD, Result.Status.REFUSED)
                .indexOf(result.status());
    }

    private static boolean isWeak(String identifier) {
        return Stream.of("phone:", "device:", "cookie:").anyMatch(identifier::startsWith);
    }

    private static Event naming(Event whole, List<String> identifiers) {
        return new Event(whole.op(), whole.id(), whole.ts(), identifiers, whole.confirmed());
    }
}

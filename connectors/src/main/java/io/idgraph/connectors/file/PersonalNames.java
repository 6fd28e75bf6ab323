package io.idgraph.connectors.file;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.idgraph.connectors.file.Person.LinkedId;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds IDs whose rows have other contacts and wholly other names, whatever column tells their systems apart. */
final class PersonalNames implements FileCheck {
    private static final int SAMPLE_MAX = 50_000;
    private static final int LOWEST_MAX = 5_000;
    private static final int ROWS_PER_ID_MAX = 8;

    /** Fewer may be couples who share an account. */
    private static final int CLASHES_MIN = 5;

    private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
    private static final Pattern NO_LETTERS = Pattern.compile("\\P{L}+");

    private record Named(String name, List<LinkedId> contacts) {
        boolean mayBe(Named other) {
            return !Collections.disjoint(contacts, other.contacts) || !Collections.disjoint(words(), other.words());
        }

        Set<String> words() {
            String decomposed = Normalizer.normalize(name.toLowerCase(Locale.ROOT), Normalizer.Form.NFKD);
            return NO_LETTERS
                    .splitAsStream(ACCENTS.matcher(decomposed).replaceAll(""))
                    .collect(toUnmodifiableSet());
        }
    }

    /** An even sample, and one of the lowest numbers, where a small system meets a large one. */
    private record Samples(Sample<List<Named>> even, Sample<List<Named>> lowest) {
        Samples() {
            this(
                    new Sample<>(SAMPLE_MAX, () -> new ArrayList<>(1)),
                    new Sample<>(LOWEST_MAX, () -> new ArrayList<>(1)));
        }
    }

    private final Fields fields;
    private final Map<String, Samples> byType = new TreeMap<>();

    PersonalNames(Fields fields) {
        this.fields = fields;
    }

    @Override
    public void look(Row row, Person person) {
        if (!(row instanceof Row.Link link) || link.fullName().isEmpty()) {
            return;
        }
        // The rules keep logins apart, whatever card they share.
        for (LinkedId id : person.logins().isEmpty() ? person.ids() : person.logins()) {
            List<LinkedId> contacts = id.isIssued() ? person.besides(id) : List.of();
            if (!contacts.isEmpty()) {
                Samples samples = byType.computeIfAbsent(id.type(), _ -> new Samples());
                var named = new Named(link.fullName(), contacts);
                note(samples.even.of(id.text(), id.hash()), named);
                note(samples.lowest.of(id.text(), Sample.byNumber(id)), named);
            }
        }
    }

    private static void note(@Nullable List<Named> seen, Named row) {
        if (seen != null && seen.size() < ROWS_PER_ID_MAX && !seen.contains(row)) {
            seen.add(row);
        }
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .filter(type -> fields.nameOf(type.getKey()) != null)
                .flatMap(type -> objection(type.getKey(), type.getValue()).stream())
                .toList();
    }

    @Override
    public boolean isPartial() {
        return byType.values().stream().anyMatch(samples -> samples.even.isPartial());
    }

    private Optional<String> objection(String type, Samples samples) {
        var clashes = new TreeMap<String, List<Named>>();
        for (var sample : List.of(samples.even, samples.lowest)) {
            sample.entries()
                    .filter(id -> id.getValue().size() > 1)
                    .forEach(id -> clashes.put(id.getKey(), id.getValue()));
        }
        int compared = clashes.size();
        clashes.values().removeIf(PersonalNames::anyTwoMayBeOne);
        if (clashes.size() < CLASHES_MIN || 2 * clashes.size() <= compared) {
            return Optional.empty();
        }
        return Optional.of(
                ("%s seems to give one ID to several people: %d values, such as %s, have rows that agree in neither"
                                + " name nor contact. Import each system's rows apart and under a type of its own, or link such"
                                + " rows with --accept '%s'.")
                        .formatted(fields.subject(type), clashes.size(), clashes.firstKey(), fields.nameOf(type)));
    }

    private static boolean anyTwoMayBeOne(List<Named> rows) {
        return rows.stream().anyMatch(one -> rows.stream().anyMatch(other -> !one.equals(other) && one.mayBe(other)));
    }
}

package io.idgraph.connectors.file;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.wire.ByteReader;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Finds IDs whose rows have other contacts and wholly other names, whatever column tells their systems apart. */
final class PersonalNames implements FileCheck, Sightings.Watcher {
    private static final int ROWS_PER_ID_MAX = 8;

    /** Fewer may be couples who share an account. */
    private static final int CLASHES_MIN = 5;

    private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
    private static final Pattern NO_LETTERS = Pattern.compile("\\P{L}+");

    private record Named(String name, List<Long> contacts) {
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

    /** Of the IDs that have several rows. */
    private static final class Counts {
        long compared;
        long clashes;
        String example = "";
    }

    private final Fields fields;
    private final Sightings sightings;
    private final int watcher;
    private final Map<String, List<Named>> seen = new HashMap<>(2);
    private final Map<String, Counts> byType = new TreeMap<>();

    PersonalNames(Fields fields, Sightings sightings) {
        this.fields = fields;
        this.sightings = sightings;
        watcher = sightings.watch(this);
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
                sightings.add(
                        watcher,
                        id,
                        out -> out.string(link.fullName()).list(contacts, (contact, item) -> item.i64(contact.hash())));
            }
        }
    }

    @Override
    public void note(String id, ByteReader in) {
        var row = new Named(in.string(), in.list(ByteReader::i64));
        List<Named> rows = seen.computeIfAbsent(id, _ -> new ArrayList<>());
        if (rows.size() < ROWS_PER_ID_MAX && !rows.contains(row)) {
            rows.add(row);
        }
    }

    @Override
    public void settle() {
        seen.forEach((id, rows) -> {
            if (rows.size() > 1) {
                Counts counts = byType.computeIfAbsent(Person.typeOf(id), _ -> new Counts());
                counts.compared++;
                if (!anyTwoMayBeOne(rows) && (counts.clashes++ == 0 || id.compareTo(counts.example) < 0)) {
                    counts.example = id;
                }
            }
        });
        seen.clear();
    }

    @Override
    public List<String> objections() {
        sightings.count();
        return byType.entrySet().stream()
                .filter(type -> fields.nameOf(type.getKey()) != null)
                .flatMap(type -> objection(type.getKey(), type.getValue()).stream())
                .toList();
    }

    private Optional<String> objection(String type, Counts counts) {
        if (counts.clashes < CLASHES_MIN || 2 * counts.clashes <= counts.compared) {
            return Optional.empty();
        }
        return Optional.of(
                ("%s seems to give one ID to several people: %d values, such as %s, have rows that agree in neither"
                                + " name nor contact. Import each system's rows apart and under a type of its own, or link such"
                                + " rows with --accept '%s'.")
                        .formatted(fields.subject(type), counts.clashes, counts.example, fields.nameOf(type)));
    }

    private static boolean anyTwoMayBeOne(List<Named> rows) {
        return rows.stream().anyMatch(one -> rows.stream().anyMatch(other -> !one.equals(other) && one.mayBe(other)));
    }
}

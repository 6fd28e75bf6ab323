package io.idgraph.connectors.file;

import io.idgraph.connectors.file.Person.LinkedId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;

/** For one column and one type of ID: whether most IDs that are under two of the column's values are two people. */
final class BrandSigns {
    /** Under a vaguer name, or beside empty cells, fewer may be people who have changed their firm or their country. */
    private static final int CLASHES_MIN = 5;

    private static final int IDS_PER_CLASH_MAX = 10;

    /** A row of an ID. Rows that say the same have the same rank. */
    record Sighting(long rank, Map<String, String> brands, List<LinkedId> others, boolean isConfirmed, long line) {
        static Sighting of(Row row, List<LinkedId> others) {
            long rank =
                    Distinct.mix(Person.hashOf(others) + 2L * row.brands().hashCode() + (row.claimsContacts() ? 1 : 0));
            return new Sighting(rank, Map.copyOf(row.brands()), others, row.claimsContacts(), row.line());
        }

        /** An email says nothing against a phone. */
        boolean canContradict(Sighting other) {
            return others.getFirst().type().equals(other.others.getFirst().type());
        }
    }

    private record Pair(String one, String other) {}

    private record Clashes(int count, String example) {}

    private final String column;
    private final boolean usuallyNamesBrand;
    private final Map<Pair, Clashes> confirmedClashes = new LinkedHashMap<>();
    private final Map<Pair, Integer> agreements = new HashMap<>();
    private int clashing;
    private int agreeing;
    private String example = "";

    private BrandSigns(String column) {
        this.column = column;
        usuallyNamesBrand = KnownColumns.usuallyNamesBrand(column);
    }

    /** An example for each column that divides the IDs. */
    static Map<String, String> byColumn(Map<String, List<Sighting>> sightings) {
        Map<String, String> examples = new HashMap<>();
        sightings.entrySet().stream()
                .collect(Collectors.groupingBy(id -> Person.typeOf(id.getKey())))
                .forEach((_, ofType) -> {
                    Map<String, BrandSigns> columns = new HashMap<>();
                    ofType.stream()
                            .filter(id -> id.getValue().size() > 1)
                            .sorted(Comparator.comparingLong(id -> id.getValue().stream()
                                    .mapToLong(Sighting::line)
                                    .min()
                                    .orElseThrow()))
                            .forEach(id -> id.getValue().stream()
                                    .flatMap(row -> row.brands().keySet().stream())
                                    .distinct()
                                    .forEach(name -> columns.computeIfAbsent(name, BrandSigns::new)
                                            .add(id.getKey(), id.getValue())));
                    List<List<Sighting>> ids =
                            ofType.stream().map(Map.Entry::getValue).toList();
                    columns.forEach(
                            (name, signs) -> signs.example(ids).ifPresent(it -> examples.putIfAbsent(name, it)));
                });
        return examples;
    }

    private void add(String id, List<Sighting> rows) {
        Set<Pair> agreed = new HashSet<>();
        Map<Pair, String> clashed = new HashMap<>();
        Set<Pair> confirmed = new HashSet<>();
        for (Sighting one : rows) {
            for (Sighting other : rows) {
                var pair = new Pair(brandOf(one), brandOf(other));
                if (pair.one().compareTo(pair.other()) >= 0 || !one.canContradict(other)) {
                    continue;
                }
                if (Collections.disjoint(one.others(), other.others())) {
                    clashed.computeIfAbsent(pair, _ -> describe(id, one, other));
                    if (one.isConfirmed() && other.isConfirmed()) {
                        confirmed.add(pair);
                    }
                } else {
                    agreed.add(pair);
                }
            }
        }
        agreed.forEach(pair -> agreements.merge(pair, 1, Integer::sum));
        clashed.forEach((pair, text) -> {
            if (confirmed.contains(pair) && !agreed.contains(pair)) {
                confirmedClashes.merge(
                        pair, new Clashes(1, text), (first, _) -> new Clashes(first.count() + 1, first.example()));
            }
        });
        clashed.keySet().removeIf(pair -> pair.one().isEmpty());
        if (agreed.stream().anyMatch(pair -> !pair.one().isEmpty())) {
            agreeing++;
        } else if (!clashed.isEmpty() && clashing++ == 0) {
            example = Collections.min(clashed.values());
        }
    }

    private Optional<String> example(List<List<Sighting>> ids) {
        if (usuallyNamesBrand && clashing > agreeing) {
            return Optional.of(example);
        }
        confirmedClashes
                .entrySet()
                .removeIf(pair ->
                        pair.getValue().count() < Math.max(CLASHES_MIN, agreements.getOrDefault(pair.getKey(), 0) + 1));
        if (confirmedClashes.isEmpty()) {
            return Optional.empty();
        }
        Map<String, Long> sizes = ids.stream()
                .flatMap(rows -> rows.stream().map(this::brandOf).distinct())
                .collect(Collectors.groupingBy(brand -> brand, Collectors.counting()));
        LongBinaryOperator measure = KnownColumns.namesOnlyOrigin(column) ? Math::max : Math::min;
        return confirmedClashes.entrySet().stream()
                .filter(pair -> (long) IDS_PER_CLASH_MAX * pair.getValue().count()
                        >= measure.applyAsLong(
                                sizes.getOrDefault(pair.getKey().one(), 0L),
                                sizes.getOrDefault(pair.getKey().other(), 0L)))
                .map(pair -> pair.getValue().example())
                .findFirst();
    }

    private String describe(String id, Sighting one, Sighting other) {
        return "%s has one %s under \"%s\", and on line %d another under \"%s\""
                .formatted(
                        id.replace(IdentifierTable.GROUP + ':', "the group "),
                        one.others().getFirst().sort(),
                        brandOf(one),
                        other.line(),
                        brandOf(other));
    }

    private String brandOf(Sighting row) {
        return row.brands().getOrDefault(column, "");
    }
}

package io.idgraph.connectors.file;

import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/** For one column and one type of ID: whether most IDs that are under two of the column's values are two people. */
final class BrandSigns {
    /** Under a vaguer name, or beside empty cells, fewer may be people who have changed their firm or their country. */
    private static final int CLASHES_MIN = 5;

    private static final int IDS_PER_CLASH_MAX = 10;

    /** A column with more values, or pairs of them, is judged by those that come first in the order of the IDs' hashes. */
    private static final int VALUES_MAX = 20_000;

    /**
     * A row of an ID. Rows that say the same have the same rank.
     *
     * @param others the hashes of what else tells whose row it is
     */
    record Sighting(
            long rank,
            Map<String, String> brands,
            String othersType,
            List<Long> others,
            boolean isConfirmed,
            long line) {
        static void write(Row row, List<LinkedId> others, ByteWriter out) {
            out.i64(Distinct.mix(
                    Person.hashOf(others) + 2L * row.brands().hashCode() + (row.claimsContacts() ? 1 : 0)));
            out.varint(row.brands().size());
            row.brands().forEach((column, brand) -> out.string(column).string(brand));
            out.string(others.getFirst().type()).list(others, (other, item) -> item.i64(other.hash()));
            out.bool(row.claimsContacts()).varint(row.line());
        }

        static Sighting read(ByteReader in) {
            long rank = in.i64();
            Map<String, String> brands = new HashMap<>(4);
            for (int left = in.smallVarint(); left > 0; left--) {
                brands.put(in.string(), in.string());
            }
            return new Sighting(rank, brands, in.string(), in.list(ByteReader::i64), in.bool(), in.varint());
        }

        /** An email says nothing against a phone. */
        boolean canContradict(Sighting other) {
            return othersType.equals(other.othersType);
        }
    }

    /** The one that a reader finds first. */
    private record Example(long line, String text) {
        Example orEarlier(Example other) {
            return other.line < line ? other : this;
        }
    }

    private record Pair(String one, String other) {}

    private record Clashes(int count, Example example) {}

    private final String column;
    private final boolean usuallyNamesBrand;
    private final Map<Pair, Clashes> confirmedClashes = new HashMap<>();
    private final Map<Pair, Integer> agreements = new HashMap<>();

    /** How many IDs each value has. */
    private final Map<String, Long> sizes = new HashMap<>();

    private long ids;
    private long clashing;
    private long agreeing;
    private Example example = new Example(Long.MAX_VALUE, "");

    BrandSigns(String column) {
        this.column = column;
        usuallyNamesBrand = KnownColumns.usuallyNamesBrand(column);
    }

    /** Takes each ID that has a value in the column. */
    void add(String id, List<Sighting> rows) {
        ids++;
        if (rows.size() == 1) {
            merge(sizes, brandOf(rows.getFirst()), 1L, Long::sum);
            return;
        }
        rows.stream().map(this::brandOf).distinct().forEach(brand -> merge(sizes, brand, 1L, Long::sum));
        long line = rows.stream().mapToLong(Sighting::line).min().orElseThrow();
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
        agreed.forEach(pair -> merge(agreements, pair, 1, Integer::sum));
        clashed.forEach((pair, text) -> {
            // Once agreements go uncounted, a clash could not be weighed against them.
            if (confirmed.contains(pair) && !agreed.contains(pair) && agreements.size() < VALUES_MAX) {
                merge(
                        confirmedClashes,
                        pair,
                        new Clashes(1, new Example(line, text)),
                        (all, one) -> new Clashes(all.count + 1, all.example.orEarlier(one.example)));
            }
        });
        clashed.keySet().removeIf(pair -> pair.one().isEmpty());
        if (agreed.stream().anyMatch(pair -> !pair.one().isEmpty())) {
            agreeing++;
        } else if (!clashed.isEmpty()) {
            clashing++;
            example = example.orEarlier(new Example(line, Collections.min(clashed.values())));
        }
    }

    /** Empty unless the column divides the IDs, of which the file has this many. */
    Optional<String> example(long allIds) {
        if (usuallyNamesBrand && clashing > agreeing) {
            return Optional.of(example.text);
        }
        ToLongFunction<String> sizeOf = brand -> sizes.getOrDefault(brand, 0L) + (brand.isEmpty() ? allIds - ids : 0);
        LongBinaryOperator measure = KnownColumns.namesOnlyOrigin(column) ? Math::max : Math::min;
        return confirmedClashes.entrySet().stream()
                .filter(pair ->
                        pair.getValue().count >= Math.max(CLASHES_MIN, agreements.getOrDefault(pair.getKey(), 0) + 1))
                .filter(pair -> (long) IDS_PER_CLASH_MAX * pair.getValue().count
                        >= measure.applyAsLong(
                                sizeOf.applyAsLong(pair.getKey().one), sizeOf.applyAsLong(pair.getKey().other)))
                .map(pair -> pair.getValue().example)
                .reduce(Example::orEarlier)
                .map(Example::text);
    }

    private static <K, V> void merge(Map<K, V> counts, K key, V value, BinaryOperator<V> sum) {
        if (counts.size() < VALUES_MAX || counts.containsKey(key)) {
            counts.merge(key, value, sum);
        }
    }

    private String describe(String id, Sighting one, Sighting other) {
        return "%s has one %s under \"%s\", and on line %d another under \"%s\""
                .formatted(
                        id.replace(IdentifierTable.GROUP + ':', "the group "),
                        IdType.of(one.othersType).sort(),
                        brandOf(one),
                        other.line(),
                        brandOf(other));
    }

    private String brandOf(Sighting row) {
        return row.brands().getOrDefault(column, "");
    }
}

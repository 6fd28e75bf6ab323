package io.idgraph.connectors.file;

import io.idgraph.connectors.file.BrandSigns.Sighting;
import io.idgraph.connectors.file.Person.LinkedId;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds a file that holds the customers of several businesses. A column such as {@code store_id} is as often one
 * business's branch, so only its values can tell: they name the tenant among others, or one ID is two people.
 */
final class Brands implements FileCheck, Sightings.Watcher {
    private static final int COLUMNS_MAX = 1_000;
    private static final int SIGHTINGS_PER_ID_MAX = 8;

    /** In Segment's events it is a product's, and a shop may sell its own label among others. */
    private static final String PRODUCT_BRAND = "properties.brand";

    private final String tenant;
    private final Set<String> namingTenant = new HashSet<>();
    private final Map<String, String> otherNames = new HashMap<>();

    private final boolean hasColumns;
    private final Sightings sightings;
    private final int watcher;
    private final Map<String, List<Sighting>> seen = new HashMap<>(2);
    private final Map<String, OfType> byType = new TreeMap<>();

    private static final class OfType {
        final Map<String, BrandSigns> byColumn = new HashMap<>();
        long ids;
    }

    Brands(String tenant, Fields fields, Sightings sightings) {
        this.tenant = tenant;
        this.sightings = sightings;
        hasColumns = fields.mayNameBrands();
        watcher = sightings.watch(this);
    }

    @Override
    public void look(Row row, Person person) {
        row.brands().forEach((column, brand) -> {
            if (brand.equalsIgnoreCase(tenant)) {
                namingTenant.add(column);
            } else if (otherNames.size() < COLUMNS_MAX) {
                otherNames.put(column, brand);
            }
        });
        if (!hasColumns && row.brands().isEmpty()) {
            return;
        }
        for (LinkedId id : person.ids()) {
            List<LinkedId> others = id.isIssued() ? person.besides(id) : List.of();
            if (!others.isEmpty()) {
                sightings.add(watcher, id, out -> Sighting.write(row, others, out));
            }
        }
    }

    @Override
    public boolean countsLone() {
        return !otherNames.isEmpty() || !namingTenant.isEmpty();
    }

    /** Keeps those of the lowest ranks, so that the order of the rows changes nothing. */
    @Override
    public void note(String id, ByteReader in) {
        List<Sighting> rows = seen.computeIfAbsent(id, _ -> new ArrayList<>(2));
        var sighting = Sighting.read(in);
        int place = 0;
        while (place < rows.size() && rows.get(place).rank() < sighting.rank()) {
            place++;
        }
        if (place == rows.size() || rows.get(place).rank() != sighting.rank()) {
            rows.add(place, sighting);
            if (rows.size() > SIGHTINGS_PER_ID_MAX) {
                rows.removeLast();
            }
        }
    }

    @Override
    public void settle() {
        seen.forEach((id, rows) -> {
            OfType type = byType.computeIfAbsent(Person.typeOf(id), _ -> new OfType());
            type.ids++;
            Set<String> columns = new HashSet<>();
            rows.forEach(row -> columns.addAll(row.brands().keySet()));
            for (String column : columns) {
                if (type.byColumn.size() < COLUMNS_MAX || type.byColumn.containsKey(column)) {
                    type.byColumn.computeIfAbsent(column, BrandSigns::new).add(id, rows);
                }
            }
        });
        seen.clear();
    }

    @Override
    public List<String> objections() {
        sightings.count();
        Map<String, String> signs = new TreeMap<>();
        for (OfType type : byType.values()) {
            type.byColumn.forEach(
                    (column, seenUnder) -> seenUnder.example(type.ids).ifPresent(it -> signs.putIfAbsent(column, it)));
        }
        otherNames.forEach((column, other) -> {
            if (namingTenant.contains(column)
                    && KnownColumns.usuallyNamesBrand(column)
                    && !column.equals(PRODUCT_BRAND)) {
                signs.put(column, "some rows name \"%s\", and others \"%s\"".formatted(tenant, other));
            }
        });
        return signs.entrySet().stream()
                .map(sign -> ("\"%1$s\" seems to divide the file among businesses: %2$s. Import each one's rows into"
                                + " a tenant of its own, or add --ignore '%1$s' if they share their customers.")
                        .formatted(sign.getKey(), sign.getValue()))
                .toList();
    }
}

package io.idgraph.connectors.file;

import io.idgraph.connectors.file.BrandSigns.Sighting;
import io.idgraph.connectors.file.Person.LinkedId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a file that holds the customers of several businesses. A column such as {@code store_id} is as often one
 * business's branch, so only its values can tell: they name the tenant among others, or one ID is two people.
 */
final class Brands implements FileCheck {
    private static final int SAMPLE_MAX = 50_000;
    private static final int SIGHTINGS_PER_ID_MAX = 8;

    /** In Segment's events it is a product's, and a shop may sell its own label among others. */
    private static final String PRODUCT_BRAND = "properties.brand";

    private final String tenant;
    private final Set<String> namingTenant = new HashSet<>();
    private final Map<String, String> otherNames = new HashMap<>();

    private final Sample<List<Sighting>> even = new Sample<>(SAMPLE_MAX, () -> new ArrayList<>(1));

    /** A small business may have no customer in an even sample, but it counts from where the large one began. */
    private final Sample<List<Sighting>> lowest = new Sample<>(SAMPLE_MAX, () -> new ArrayList<>(1));

    Brands(String tenant) {
        this.tenant = tenant;
    }

    @Override
    public void look(Row row, Person person) {
        row.brands().forEach((column, brand) -> {
            if (brand.equalsIgnoreCase(tenant)) {
                namingTenant.add(column);
            } else if (otherNames.size() < SAMPLE_MAX) {
                otherNames.put(column, brand);
            }
        });
        for (LinkedId id : person.ids()) {
            List<LinkedId> others = id.isIssued() ? person.besides(id) : List.of();
            if (!others.isEmpty()) {
                note(even.of(id.text(), id.hash()), row, others);
                note(lowest.of(id.text(), Sample.byNumber(id)), row, others);
            }
        }
    }

    private static void note(@Nullable List<Sighting> seen, Row row, List<LinkedId> others) {
        if (seen == null) {
            return;
        }
        var sighting = Sighting.of(row, others);
        int place = 0;
        while (place < seen.size() && seen.get(place).rank() < sighting.rank()) {
            place++;
        }
        if (place == seen.size() || seen.get(place).rank() != sighting.rank()) {
            seen.add(place, sighting);
            if (seen.size() > SIGHTINGS_PER_ID_MAX) {
                seen.removeLast();
            }
        }
    }

    @Override
    public List<String> objections() {
        Map<String, List<Sighting>> all = even.kept();
        all.putAll(lowest.kept());
        Map<String, String> signs = new TreeMap<>(BrandSigns.byColumn(all));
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

    @Override
    public boolean isPartial() {
        return !otherNames.isEmpty() && even.isPartial();
    }
}

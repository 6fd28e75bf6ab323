package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * For each type between emails and browsers, how many of its recent new pairs were held as shared. Most are if the
 * sender never names the type together with a login or an email.
 */
public final class SharedRates {
    private static final int TYPES_MAX = 64;
    private static final int PAIRS_MIN = 100;
    /** Both counts are halved here, so that old habits fade. */
    private static final int PAIRS_MAX = 1024;

    private static final class Rate {
        int pairs;
        int shared;
    }

    private Map<String, Rate> byType = Map.of();

    SharedRates() {}

    /** Notes a new pair between two profiles that has an end of this type. */
    public void note(String type, boolean heldAsShared) {
        Rate rate = byType.size() < TYPES_MAX ? rateOf(type) : byType.get(type);
        if (rate == null) {
            return;
        }
        rate.shared += heldAsShared ? 1 : 0;
        if (++rate.pairs == PAIRS_MAX) {
            rate.pairs /= 2;
            rate.shared /= 2;
        }
    }

    private Rate rateOf(String type) {
        byType = byType.isEmpty() ? new TreeMap<>() : byType;
        return byType.computeIfAbsent(type, _ -> new Rate());
    }

    List<String> mostlyShared() {
        return byType.entrySet().stream()
                .filter(type ->
                        type.getValue().pairs >= PAIRS_MIN && 2 * type.getValue().shared > type.getValue().pairs)
                .map(Map.Entry::getKey)
                .toList();
    }

    void writeTo(ByteWriter out) {
        out.varint(byType.size());
        byType.forEach((type, rate) -> out.string(type).varint(rate.pairs).varint(rate.shared));
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            Rate rate = rateOf(in.string());
            rate.pairs = in.smallVarint();
            rate.shared = in.smallVarint();
        }
    }
}

package io.idgraph.testkit.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** For each erased identifier's key, the time up to which it is forgotten, and whether it is suppressed. */
final class Floors {
    private final Map<String, Long> byKey = new HashMap<>();
    private final Map<String, Long> suppressed = new HashMap<>();

    void raise(String key, long ts) {
        byKey.merge(key, ts, Math::max);
    }

    void suppress(String key, long ts) {
        suppressed.merge(key, ts, Math::max);
    }

    int suppressions() {
        return suppressed.size();
    }

    /** Returns false if a newer suppression stays. */
    boolean unsuppress(String key, long ts) {
        return suppressed.computeIfPresent(key, (_, since) -> since > ts ? since : null) == null;
    }

    boolean has(String key) {
        return byKey.containsKey(key);
    }

    boolean cover(String key, long ts) {
        return byKey.containsKey(key) && ts <= byKey.getOrDefault(key, ts);
    }

    /** The keys of a link that count. A suppressed one's floor rises. */
    List<String> admit(List<String> keys, long ts, Horizons horizons) {
        if (keys.stream().anyMatch(key -> cover(key, ts) && isPerson(key))) {
            return List.of();
        }
        List<String> fresh = keys.stream()
                .filter(key -> !cover(key, ts) && !horizons.cover(key, ts))
                .toList();
        List<String> refused = fresh.stream().filter(suppressed::containsKey).toList();
        List<String> people = refused.stream().filter(Floors::isPerson).toList();
        (people.isEmpty() ? refused : people).forEach(key -> raise(key, ts));
        return fresh.stream()
                .filter(key -> people.isEmpty() && !refused.contains(key))
                .toList();
    }

    static boolean isPerson(String key) {
        return Identifiers.rank(key) <= 1;
    }
}

package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Horizons, floors and suppressions: which sightings and marks are too old to count. It takes identifiers' keys. */
final class Oblivion {
    private final Map<String, Long> horizons = new HashMap<>();
    // A floor below its horizon stops nothing that the horizon lets through, so none needs dropping.
    private final Map<String, Long> floors = new HashMap<>();
    private final Set<String> suppressed = new HashSet<>();

    boolean isEmpty() {
        return horizons.isEmpty() && floors.isEmpty();
    }

    void raiseHorizon(String type, long ts) {
        horizons.merge(type, ts, Math::max);
    }

    void raiseFloor(String identifier, long ts) {
        floors.merge(identifier, ts, Math::max);
    }

    void suppress(String identifier) {
        suppressed.add(identifier);
    }

    void unsuppress(String identifier) {
        suppressed.remove(identifier);
    }

    /** Those that count in a link or release. A suppressed identifier's floor follows the times that it comes with. */
    List<String> admit(List<String> identifiers, long ts) {
        var counting = new ArrayList<>(identifiers);
        if (counting.stream().anyMatch(each -> Identifiers.isPersonal(each) && isUnderFloor(each, ts))) {
            return List.of();
        }
        counting.removeIf(each -> isUnderFloor(each, ts));
        List<String> unwanted = counting.stream().filter(suppressed::contains).toList();
        List<String> people = unwanted.stream().filter(Identifiers::isPersonal).toList();
        if (!people.isEmpty()) {
            people.forEach(each -> raiseFloor(each, ts));
            return List.of();
        }
        unwanted.forEach(each -> raiseFloor(each, ts));
        counting.removeIf(each -> unwanted.contains(each) || isBelowHorizon(each, ts));
        return counting;
    }

    boolean everHadFloor(String identifier) {
        return floors.containsKey(identifier);
    }

    /** Whether an erasure's floor is still needed. */
    boolean hasFloor(String identifier) {
        Long floor = floors.get(identifier);
        return floor != null && (suppressed.contains(identifier) || !isBelowHorizon(identifier, floor));
    }

    boolean isBelowHorizon(String identifier, long ts) {
        return ts < horizons.getOrDefault(Identifiers.kindOf(identifier, false), Long.MIN_VALUE);
    }

    boolean isBelowHorizon(Pair pair, long ts) {
        return isBelowHorizon(pair.stronger(), ts) || isBelowHorizon(pair.weaker(), ts);
    }

    /** Whether a pair with this mark is forgotten unless it is linked. Once so, always so. */
    boolean voids(Pair pair, long mark) {
        return isBelowHorizon(pair, mark) || isUnderFloor(pair.stronger(), mark) || isUnderFloor(pair.weaker(), mark);
    }

    private boolean isUnderFloor(String identifier, long ts) {
        Long floor = floors.get(identifier);
        return floor != null && ts <= floor;
    }
}

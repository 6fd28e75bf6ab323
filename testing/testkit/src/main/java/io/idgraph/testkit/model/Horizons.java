package io.idgraph.testkit.model;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** For each type, the time below which it is forgotten. */
final class Horizons {
    private final Map<String, Long> byType = new HashMap<>();

    /** The type under whose horizon an identifier falls. */
    static String typeOf(String identifier) {
        String type = Identifiers.typeOf(identifier);
        return type.equals("phone_sha256") ? "phone" : type;
    }

    void raise(String type, long ts) {
        byType.merge(type, ts, Math::max);
    }

    boolean cover(String identifier, long ts) {
        return !byType.isEmpty() && ts < byType.getOrDefault(typeOf(identifier), Long.MIN_VALUE);
    }

    Map<String, Long> all() {
        return Collections.unmodifiableMap(byType);
    }
}

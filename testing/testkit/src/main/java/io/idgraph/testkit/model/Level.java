package io.idgraph.testkit.model;

/** How much a type says about a person, most first. */
enum Level {
    STRONG,
    WEAK,
    BROWSER;

    static Level of(String type, Policy policy) {
        String kind = Identifiers.kindOfType(type);
        for (String weak : policy.weakTypes()) {
            if (weak.equals(type) || policy.meaning(weak).equals(kind)) {
                return kind.equals("device") || kind.equals("cookie") ? BROWSER : WEAK;
            }
        }
        return STRONG;
    }

    boolean isAbove(Level other) {
        return compareTo(other) < 0;
    }
}

package io.idgraph.testkit.model;

/** How much a type says about a person, most first. */
enum Strength {
    STRONG,
    WEAK,
    BROWSER;

    static Strength of(String type, Policy policy) {
        String kind = Identifiers.kindOfType(type);
        for (String weak : policy.weakTypes()) {
            if (weak.equals(type) || policy.meaning(weak).equals(kind)) {
                return kind.equals("device") || kind.equals("cookie") ? BROWSER : WEAK;
            }
        }
        return STRONG;
    }

    boolean isAbove(Strength other) {
        return compareTo(other) < 0;
    }
}

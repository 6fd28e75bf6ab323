package io.idgraph.graph.profile;

/** How well an identifier stands for a person, the best first. */
public enum Standing {
    LOGIN,
    /** Emails and a tenant's own types, unless its policy says that people share them. */
    STRONG,
    /** Phones, and whatever else people share but browsers. */
    WEAK,
    BROWSER,
    ALIAS;

    public boolean isAbove(Standing other) {
        return compareTo(other) < 0;
    }
}

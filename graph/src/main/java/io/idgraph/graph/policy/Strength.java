package io.idgraph.graph.policy;

/** How much an identifier says about who somebody is, the most first. A pair has the level of its weaker end. */
public enum Strength {
    STRONG,
    /** Of weak types other than devices and cookies, such as phones. */
    WEAK,
    BROWSER;

    public boolean isAbove(Strength other) {
        return compareTo(other) < 0;
    }

    public Strength orHigher(Strength other) {
        return isAbove(other) ? this : other;
    }

    public Strength orLower(Strength other) {
        return isAbove(other) ? other : this;
    }
}

package io.idgraph.graph.policy;

/** How much an identifier says about who somebody is, the most first. A pair has the level of its weaker end. */
public enum Level {
    STRONG,
    /** Of weak types other than devices and cookies, such as phones. */
    WEAK,
    BROWSER;

    public boolean isAbove(Level other) {
        return compareTo(other) < 0;
    }

    public Level orHigher(Level other) {
        return isAbove(other) ? this : other;
    }

    public Level orLower(Level other) {
        return isAbove(other) ? other : this;
    }
}

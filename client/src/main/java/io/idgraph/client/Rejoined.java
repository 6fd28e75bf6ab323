package io.idgraph.client;

/** How many of the pairs that a block held are linked now, and how many are not. */
public record Rejoined(long rejoined, long notRejoined) {
    public static final Rejoined NONE = new Rejoined(0, 0);

    public Rejoined plus(Rejoined other) {
        return new Rejoined(rejoined + other.rejoined, notRejoined + other.notRejoined);
    }
}

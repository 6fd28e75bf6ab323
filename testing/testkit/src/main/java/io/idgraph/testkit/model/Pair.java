package io.idgraph.testkit.model;

/** Two different identifiers, the stronger first. */
public record Pair(String stronger, String weaker) implements Comparable<Pair> {
    public static Pair of(String a, String b) {
        return Identifiers.STRONGEST_FIRST.compare(a, b) < 0 ? new Pair(a, b) : new Pair(b, a);
    }

    @Override
    public int compareTo(Pair other) {
        int order = Identifiers.STRONGEST_FIRST.compare(stronger, other.stronger);
        return order != 0 ? order : Identifiers.STRONGEST_FIRST.compare(weaker, other.weaker);
    }
}

package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.query.Pair;
import java.util.Comparator;

/**
 * A held pair that is to be tried again. The natural order is that of the retries: cut pairs first, then
 * the higher level, the stronger first type, pairs not in doubt, the lower mark when it was held, and the identifiers' text.
 *
 * @param pair as its profiles spell it
 * @param seenAt the position at which it was found due
 */
record Retry(Pair pair, boolean cut, Strength level, boolean doubted, long mark, long markWhenHeld, long seenAt)
        implements Comparable<Retry> {
    static final Comparator<Identifier> BY_TEXT =
            (a, b) -> a.type().equals(b.type()) ? a.compareTo(b) : (a.type() + ':').compareTo(b.type() + ':');

    private static final Comparator<Retry> ORDER = Comparator.comparing((Retry retry) -> !retry.cut)
            .thenComparing(Retry::level)
            .thenComparing(retry -> retry.pair.a().countsAs())
            .thenComparing(Retry::doubted)
            .thenComparingLong(Retry::markWhenHeld)
            .thenComparing(retry -> retry.pair.a(), BY_TEXT)
            .thenComparing(retry -> retry.pair.b(), BY_TEXT);
    private static final int OBJECT_BYTES = 160;

    int bytes() {
        return OBJECT_BYTES + pair.a().packed().length + pair.b().packed().length;
    }

    @Override
    public int compareTo(Retry other) {
        return ORDER.compare(this, other);
    }
}

package io.idgraph.connectors.file;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a check has noted of the keys that rank lowest. A key that is kept in the end was kept from its first row on, so
 * the order of the rows changes nothing.
 */
final class Sample<V> {
    private record Ranked(long rank, String key) {}

    private static final Comparator<Ranked> ORDER =
            Comparator.comparingLong(Ranked::rank).thenComparing(Ranked::key);

    private final int keysMax;
    private final ToLongFunction<String> rank;
    private final Supplier<V> blank;
    private final Map<String, V> kept = new HashMap<>();
    private final Queue<Ranked> highestFirst = new PriorityQueue<>(ORDER.reversed());
    private boolean isPartial;

    Sample(int keysMax, Supplier<V> blank) {
        this(keysMax, Distinct::hash, blank);
    }

    Sample(int keysMax, ToLongFunction<String> rank, Supplier<V> blank) {
        this.keysMax = keysMax;
        this.rank = rank;
        this.blank = blank;
    }

    /** Null if the key is not kept. */
    @Nullable
    V of(String key) {
        V notes = kept.get(key);
        if (notes != null) {
            return notes;
        }
        var ranked = new Ranked(rank.applyAsLong(key), key);
        if (kept.size() == keysMax) {
            isPartial = true;
            if (ORDER.compare(ranked, Objects.requireNonNull(highestFirst.peek())) > 0) {
                return null;
            }
            kept.remove(highestFirst.remove().key());
        }
        highestFirst.add(ranked);
        return kept.computeIfAbsent(key, _ -> blank.get());
    }

    Map<String, V> kept() {
        return Collections.unmodifiableMap(kept);
    }

    boolean isPartial() {
        return isPartial;
    }
}

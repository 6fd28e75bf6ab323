package io.idgraph.testkit.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The faults found so far: all counted, and the first few of each promise described. Safe for any thread. */
public final class Violations {
    private static final int EXAMPLES_PER_PROMISE = 5;
    private static final int EXAMPLE_CHARS_MAX = 1500;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<String> examples = new ArrayList<>();

    public synchronized void add(Promise promise, String description) {
        if (counts.merge(promise, 1L, Long::sum) > EXAMPLES_PER_PROMISE) {
            return;
        }
        examples.add(promise + ": " + description.substring(0, Math.min(description.length(), EXAMPLE_CHARS_MAX)));
    }

    /** Each begins with its promise's name. */
    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    public synchronized boolean isEmpty() {
        return counts.isEmpty();
    }

    public synchronized Set<Promise> broken() {
        return Set.copyOf(counts.keySet());
    }

    @Override
    public synchronized String toString() {
        return isEmpty() ? "no violations" : "violations " + counts + "\n  " + String.join("\n  ", examples);
    }
}

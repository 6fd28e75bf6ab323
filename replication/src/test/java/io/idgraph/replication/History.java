package io.idgraph.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The one sequence of values that every replica of a group must apply, and when each was first applied anywhere. */
final class History {
    private final List<Long> values = new ArrayList<>();
    private final List<Long> firstAppliedMillis = new ArrayList<>();
    private final List<Long> lost = new ArrayList<>();

    boolean needsConfirmations;
    int certainValues = Integer.MAX_VALUE;
    boolean hasResumedAfterLoss;
    int secondsOfLoss;

    /** By their random numbers: how many values came before each. */
    final Map<Long, Integer> doubts = new HashMap<>();

    int size() {
        return values.size();
    }

    /** The later values are given up for lost. */
    void keepOnly(int count) {
        lost.addAll(values.subList(count, values.size()));
        values.subList(count, values.size()).clear();
        firstAppliedMillis.subList(count, firstAppliedMillis.size()).clear();
    }

    void applied(int position, long value, long nowMillis) {
        if (lost.contains(value)) {
            return; // A replica that was away replays them before it learns of the loss.
        }
        if (position == values.size()) {
            values.add(value);
            firstAppliedMillis.add(nowMillis);
        } else if (values.get(position) != value) {
            throw new AssertionError("replicas differ at " + position + ": " + values.get(position) + " and " + value);
        }
    }

    /** How long a replica that has applied this many values has been missing one. */
    long stalenessMillis(int applied, long nowMillis) {
        return applied == values.size() ? 0 : nowMillis - firstAppliedMillis.get(applied);
    }
}

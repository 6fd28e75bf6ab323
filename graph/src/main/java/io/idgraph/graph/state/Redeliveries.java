package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Which erasures' values have entered the log again, and where. */
final class Redeliveries {
    static final int STEPS_MAX = 256;

    /** Both numbers rise, since a later entry with an earlier erasure's values stands for those before it. */
    private final List<Step> steps = new ArrayList<>(0);

    private record Step(long erasure, long entry) {}

    void add(long erasure, long entry) {
        while (!steps.isEmpty() && steps.getLast().erasure >= erasure) {
            steps.removeLast();
        }
        if (steps.isEmpty() || steps.getLast().entry < entry) {
            steps.add(new Step(erasure, entry));
        }
        if (steps.size() > STEPS_MAX) {
            joinClosest();
        }
    }

    /** No entry after this position has values of an erasure before the result. It may be too low, but never too high. */
    long firstErasureAfter(long position) {
        return steps.stream()
                .filter(step -> step.entry > position)
                .mapToLong(Step::erasure)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    void writeTo(ByteWriter out) {
        out.list(steps, (step, item) -> item.varint(step.erasure).varint(step.entry));
    }

    void restore(ByteReader in) {
        steps.clear();
        steps.addAll(in.list(item -> new Step(item.varint(), item.varint())));
    }

    /** Closest for their age, so that no erasure is carried forward for ever. */
    private void joinClosest() {
        int best = 1;
        for (int i = 2; i < steps.size() - 1; i++) {
            best = spanPerAge(i) < spanPerAge(best) ? i : best;
        }
        Step later = steps.remove(best + 1);
        steps.set(best, new Step(steps.get(best).erasure, later.entry));
    }

    private double spanPerAge(int i) {
        long end = steps.get(i + 1).entry;
        return (double) (end - steps.get(i - 1).entry) / (steps.getLast().entry - end + 1);
    }
}

package io.idgraph.cluster.admission;

import io.idgraph.graph.profile.Weighing;
import io.idgraph.platform.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Weighs the giants that have changed, in short tasks. */
final class GiantScales {
    private static final int ITEMS_PER_TASK = 8_192;

    private final Loop loop;
    private final Runnable onAllWeighed;
    private final SequencedSet<Weighing> due = new LinkedHashSet<>();

    GiantScales(Loop loop, Runnable onAllWeighed) {
        this.loop = loop;
        this.onAllWeighed = onAllWeighed;
    }

    boolean isIdle() {
        return due.isEmpty();
    }

    void add(Weighing giant) {
        if (due.isEmpty()) {
            loop.schedule(0, this::weighSome);
        }
        due.add(giant);
    }

    private void weighSome() {
        int left = ITEMS_PER_TASK;
        while (left > 0 && !due.isEmpty()) {
            left = due.getFirst().advance(left);
            if (left >= 0) {
                due.removeFirst();
            }
        }
        loop.schedule(0, due.isEmpty() ? onAllWeighed : this::weighSome);
    }
}

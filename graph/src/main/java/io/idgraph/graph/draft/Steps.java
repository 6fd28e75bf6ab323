package io.idgraph.graph.draft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * What is left to do of one event, in steps between which it can pause. Steps run in the order in which plain code
 * would: those added by a step come before those that were waiting already.
 */
public final class Steps {
    static final int ITEMS_PER_STEP = 256;

    private final Work work;
    private final Deque<Repetition> waiting = new ArrayDeque<>(0);
    private final Deque<Repetition> added = new ArrayDeque<>(0);

    /** Works on the items from one number up to, but without, another. */
    public interface Range {
        void take(int from, int to);
    }

    private static final class Repetition {
        final int times;
        final IntConsumer step;
        int next;

        Repetition(int times, IntConsumer step) {
            this.times = times;
            this.step = step;
        }
    }

    public Steps(Work work) {
        this.work = work;
    }

    public void once(Runnable step) {
        repeat(1, _ -> step.run());
    }

    public void repeat(int times, IntConsumer step) {
        if (times > 0) {
            added.addLast(new Repetition(times, step));
        }
    }

    /** Like {@link #repeat} for a little work each time, of which a step does {@link #ITEMS_PER_STEP}. */
    public void forRanges(int items, Range step) {
        forRanges(items, ITEMS_PER_STEP, step);
    }

    void forRanges(int items, int perStep, Range step) {
        repeat(Math.ceilDiv(items, perStep), i -> step.take(i * perStep, Math.min(items, (i + 1) * perStep)));
    }

    public void until(BooleanSupplier done) {
        once(() -> {
            if (!done.getAsBoolean()) {
                until(done);
            }
        });
    }

    public boolean isEmpty() {
        return waiting.isEmpty() && added.isEmpty();
    }

    /** Takes at least one step, and goes on until none is left or the work has reached this many units. */
    public void run(long workBudget) {
        do {
            while (!added.isEmpty()) {
                waiting.addFirst(added.removeLast());
            }
            Repetition first = waiting.getFirst();
            int index = first.next++;
            if (first.next == first.times) {
                waiting.removeFirst();
            }
            first.step.accept(index);
        } while (!isEmpty() && work.units() < workBudget);
    }
}

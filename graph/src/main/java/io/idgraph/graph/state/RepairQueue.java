package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What automatic repair has yet to look at, apart from the hubs, which wait in the {@link Blocklist}. */
public final class RepairQueue {
    private static final int TASKS_PER_CHUNK = 4096;

    private final TaskList parts = new TaskList();
    private final TaskList retries = new TaskList();
    private final FormerRepairs former = new FormerRepairs();

    RepairQueue() {}

    public TaskList parts() {
        return parts;
    }

    public TaskList retries() {
        return retries;
    }

    /** Empty once the tenant is under the fourth edition. */
    public FormerRepairs former() {
        return former;
    }

    /** The position of the earliest event whose repair still waits, or {@link Long#MAX_VALUE}. */
    public long earliestSplit() {
        return Math.min(former.earliestSplit(), Math.min(parts.earliest(), retries.earliest()));
    }

    /** For a replayed log, which queues every task again. */
    public void dropSplitsBefore(long position) {
        former.dropSplitsBefore(position);
        parts.dropBefore(position);
        retries.dropBefore(position);
    }

    boolean isEmpty() {
        return parts.isEmpty() && retries.isEmpty();
    }

    void advance(RepairProgress progress) {
        parts.dropBelow(progress.partsDone());
        retries.dropBelow(progress.retriesDone());
    }

    void takeOverFormer() {
        former.pieces()
                .forEach(
                        piece -> retries.add(new RepairTask(RepairTask.Cause.SPLIT, piece.member(), piece.position())));
        if (former.earliestToSweep() != Long.MAX_VALUE) {
            retries.add(new RepairTask(RepairTask.Cause.SWEEP, null, former.earliestToSweep()));
        }
        former.clear();
    }

    void clear() {
        former.clear();
        advance(new RepairProgress(parts.end(), retries.end()));
    }

    long bytes() {
        return former.bytes() + parts.bytes() + retries.bytes();
    }

    /** Writes all but the former repairs, in parts for {@link #readMore}. */
    void writeTo(Supplier<ByteWriter> nextChunk, Consumer<ByteWriter> taker) {
        for (TaskList list : List.of(parts, retries)) {
            for (long from = list.done(); list.end() > 0 && from <= list.end(); from += TASKS_PER_CHUNK) {
                ByteWriter chunk = nextChunk.get().bool(list.equals(parts));
                list.writeTo(chunk, from, from + TASKS_PER_CHUNK);
                taker.accept(chunk);
            }
        }
    }

    void readMore(ByteReader in) {
        (in.bool() ? parts : retries).readMore(in);
    }
}

package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.table.Stash;
import io.idgraph.replication.StateMachine.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A queue of the parts of a write set that is too large for the heap. Each holds whole mutations. */
public final class WriteSetParts {
    private @Nullable Stash stash;
    private int next;

    public void add(byte[] part) {
        if (stash == null) {
            stash = new Stash();
        }
        stash.add(part);
    }

    /** Of the parts that are left now, whatever happens to the queue. */
    public Snapshot snapshot() {
        return stash == null ? Snapshots.concat(List.of()) : Snapshots.of(stash, next);
    }

    /** The parts must not be added to afterwards. */
    void startOn(Stash parts, int first) {
        clear();
        stash = parts.share();
        next = first;
    }

    /** Null if it is empty. */
    @Nullable
    Stash stash() {
        return stash;
    }

    byte @Nullable [] poll() {
        if (stash == null) {
            return null;
        }
        byte[] part = stash.get(next++);
        if (next == stash.count()) {
            clear();
        }
        return part;
    }

    void clear() {
        if (stash != null) {
            stash.release();
        }
        stash = null;
        next = 0;
    }
}

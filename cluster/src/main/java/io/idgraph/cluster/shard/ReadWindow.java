package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.SliceEpochs;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.graph.slice.Slice;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What lookups on any thread may know of one {@link TenantReplica}. Each state comes with a stamp of the tables, and is true of
 * them for as long as that holds. Only the loop changes it.
 */
public final class ReadWindow {
    private static final AtomicReferenceFieldUpdater<ReadWindow, State> STATE =
            AtomicReferenceFieldUpdater.newUpdater(ReadWindow.class, State.class, "state");

    /** The tables at a moment when they showed one prefix of the log. */
    public sealed interface State {}

    /** The home of a whole tenant. The stamp is that of the index and the profiles. */
    public record Whole(Slice records, long stamp, long position) implements State {}

    /** Any other slice. The stamp is that of the lookup table. */
    public record Part(Slice records, long stamp, long position, SliceEpochs epochs) implements State {}

    private volatile @Nullable State state;
    private volatile long freshAt = Long.MIN_VALUE;
    private boolean isOpen;

    /** Null while the replica may not be read. */
    public @Nullable State state() {
        return state;
    }

    /** A time, on the loop's clock, at which nothing was committed that a {@link #state} taken after this call lacks. */
    public long freshAt() {
        return freshAt;
    }

    /** It then costs writes nothing, until it is opened again. */
    public void shut() {
        isOpen = false;
        state = null;
    }

    void open() {
        isOpen = true;
    }

    boolean isOpen() {
        return isOpen;
    }

    void show(SliceReplica slice, @Nullable HomeReplica home) {
        Slice records = slice.records();
        STATE.lazySet(
                this,
                home != null && home.isWhole()
                        ? new Whole(
                                records, records.stampProfiles(), home.rules().position())
                        : new Part(records, records.stampLookupTable(), slice.position(), slice.epochs()));
    }

    /** Must follow the {@link #show} that it speaks of. */
    void vouch(long stateFreshAt) {
        freshAt = stateFreshAt;
    }
}

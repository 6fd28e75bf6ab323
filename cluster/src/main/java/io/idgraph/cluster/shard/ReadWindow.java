package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.SliceEpochs;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.graph.slice.OverwrittenLookups;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What lookups on any thread may know of one {@link TenantReplica}. Each state comes with a stamp of the tables, and is true of
 * them for as long as that holds. Only the loop changes it.
 */
public final class ReadWindow {
    private static final AtomicReferenceFieldUpdater<ReadWindow, State> STATE =
            AtomicReferenceFieldUpdater.newUpdater(ReadWindow.class, State.class, "state");

    /** Longer than a delivery takes on a busy cluster. */
    private static final long PRIOR_MILLIS_MIN = 250;

    /** On an overloaded one the deliveries set the pace, so a few of the gaps between write sets are long enough. */
    private static final int PRIOR_GAPS = 6;

    private static final long PRIOR_MILLIS_MAX = 1_500;

    private static final int PRIORS_MAX = 8;

    /** The tables at a moment when they showed one prefix of the log. */
    public sealed interface State {}

    /** The home of a whole tenant. The stamp is that of the index and the profiles. */
    public record Whole(Slice records, long stamp, long position) implements State {}

    /** Any other slice. The first stamp is that of the lookup table. */
    public record Part(
            Slice records, long stamp, long profilesStamp, long position, SliceEpochs epochs, List<Prior> priors)
            implements State {}

    /**
     * The slice as it was before a recent write set, as a replica that lags would still show it. The newest comes first.
     *
     * <p>An epoch reaches its slices at different times. If the first showed a profile that the epoch changed, its client would
     * pass that {@code as_of} to all the others, and each lookup there would wait for the delivery.
     */
    public record Prior(long position, SliceEpochs epochs, OverwrittenLookups entries, long shownUntil) {}

    private final Loop loop;
    private final Shard shard;
    private final TenantReplica tenant;
    private volatile @Nullable State state;
    private volatile long freshAt = Long.MIN_VALUE;
    private boolean isOpen;
    private long lastPriorAt = Long.MIN_VALUE / 2;

    ReadWindow(Loop loop, Shard shard, TenantReplica tenant) {
        this.loop = loop;
        this.shard = shard;
        this.tenant = tenant;
    }

    public Loop loop() {
        return loop;
    }

    /** Only a hint. */
    public boolean seemsLed() {
        return shard.seemsLed();
    }

    public int shard() {
        return shard.id();
    }

    /**
     * On its loop. Completes once any later {@link #state} has all that was committed before the call, and fails unless the
     * replica leads.
     */
    public CompletableFuture<Void> untilLatest() {
        return GroupCalls.requireLeader(shard.isRunning() ? shard.group() : null)
                .readBarrier()
                .thenCompose(_ -> untilCaughtUp());
    }

    /** The same for all that its shard has applied. A follower may have run that already, and shown it to a reader. */
    public CompletableFuture<Void> untilCaughtUp() {
        return tenant.untilCaughtUp().thenRun(() -> {
            if (!tenant.equals(shard.tenant(tenant.ref().id())) || !tenant.publish()) {
                throw ServiceException.tryOtherNode();
            }
        });
    }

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
        if (state instanceof Part part) {
            var _ = part.records().takeOverwrittenLookups(false);
        }
        isOpen = false;
        state = null;
    }

    /** The same from any of the node's loops. Another that still reads it misses once, and opens it again. */
    public void shutFrom(Loop caller) {
        if (caller.equals(loop)) {
            shut();
        } else {
            loop.execute(this::shut);
        }
    }

    void open() {
        isOpen = true;
    }

    int prefetch() {
        return Prefetch.of(loop);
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
                        : new Part(
                                records,
                                records.stampLookupTable(),
                                records.stampProfiles(),
                                slice.position(),
                                slice.epochs(),
                                priors(slice, loop.millis())));
    }

    private List<Prior> priors(SliceReplica slice, long now) {
        OverwrittenLookups entries = slice.records().takeOverwrittenLookups(true);
        if (entries == null
                || !(state instanceof Part before)
                || !slice.epochs().continues(before.epochs())) {
            return List.of();
        }
        List<Prior> priors = new ArrayList<>();
        if (!slice.epochs().equals(before.epochs()) || slice.records().stampLookupTable() != before.stamp()) {
            priors.add(new Prior(before.position(), before.epochs(), entries, priorShownUntil(before, now)));
            lastPriorAt = now;
        }
        for (Prior older : before.priors()) {
            if (older.shownUntil() > now && priors.size() < PRIORS_MAX) {
                priors.add(older);
            }
        }
        return priors;
    }

    /** A lookup reaches an older prior only through the newer ones, so none may end before it. */
    private long priorShownUntil(Part before, long now) {
        long gap = now - lastPriorAt;
        long until =
                now + Math.clamp(gap > PRIOR_MILLIS_MAX ? 0 : PRIOR_GAPS * gap, PRIOR_MILLIS_MIN, PRIOR_MILLIS_MAX);
        return before.priors().isEmpty()
                ? until
                : Math.max(until, before.priors().getFirst().shownUntil());
    }

    /** Must follow the {@link #show} that it speaks of. */
    void vouch(long stateFreshAt) {
        freshAt = stateFreshAt;
    }
}

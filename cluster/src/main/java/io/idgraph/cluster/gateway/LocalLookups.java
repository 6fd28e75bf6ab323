package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.shard.ReadWindow;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Publication;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.query.WholeResolution;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.SharedRead.Result;
import io.idgraph.platform.Loop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers one tenant's lookups, with no or some members, straight from the replicas on this node: no message, timer, queue or lock.
 * Any thread may call {@link #inHome} and {@link #inSlices}, which read through the windows that the loop has opened.
 */
final class LocalLookups {
    private final Shards shards;
    private final int tenantId;
    private final Keys keys;
    private final LookupHasher hasher;
    private final ProfileIds ids;
    private final BorrowedWindows borrowedHome;
    private final BorrowedWindows borrowedSlices;
    private volatile @Nullable ReadWindow homeWindow;

    /** By shard. It is replaced, never changed. */
    private volatile Int2ObjectMap<ReadWindow> sliceWindows = Int2ObjectMaps.emptyMap();

    LocalLookups(Shards shards, int tenantId, Keys keys) {
        this.shards = shards;
        this.tenantId = tenantId;
        this.keys = keys;
        hasher = new LookupHasher(keys);
        ids = new ProfileIds(keys);
        borrowedHome = new BorrowedWindows(shards, tenantId, (window, _) -> homeWindow = window);
        borrowedSlices = new BorrowedWindows(shards, tenantId, this::addSliceWindow);
    }

    /** From any replica of a whole tenant's home that is far enough and fresh enough. */
    LocalOutcome inHome(LookupBatch batch, long atLeast, long nowMillis) {
        ReadWindow window = homeWindow;
        if (window == null || window.freshAt() < nowMillis - TenantReplica.STALE_MILLIS_MAX) {
            return LocalOutcome.ELSEWHERE;
        }
        return inWindow(window, batch, atLeast);
    }

    /** Null unless a replica here seems to lead a whole tenant's home. */
    @Nullable
    ReadWindow ledHome() {
        ReadWindow window = homeWindow;
        return window != null && window.seemsLed() && window.state() instanceof ReadWindow.Whole ? window : null;
    }

    /** Whether the identifiers' lookup entries were on this node at that publication. */
    boolean hasSlicesFor(LookupBatch batch, Publication known) {
        boolean has = known.hasLookupTable();
        for (int place = 0; has && place < batch.count(); place++) {
            has = sliceWindows.containsKey(known.view()
                    .placement()
                    .shardOfKey(batch.keyOf(place, hasher).key()));
        }
        return has;
    }

    /** The caller answers for the window's freshness. */
    LocalOutcome inWindow(ReadWindow window, LookupBatch batch, long atLeast) {
        if (!(window.state() instanceof ReadWindow.Whole home)) {
            return LocalOutcome.ELSEWHERE;
        }
        if (home.position() < atLeast) {
            return LocalOutcome.BEHIND;
        }
        batch.beginTry();
        for (int place = 0; place < batch.count(); place++) {
            Result result = batch.findInProfiles(place, home.records(), home.stamp(), ids);
            if (result != Result.FOUND && result != Result.ABSENT) {
                return missed(result);
            }
        }
        batch.setAsOf(home.position());
        return LocalOutcome.ANSWERED;
    }

    /**
     * From a spread tenant's lookup table. A copy is true from its version up to its replica's reach, and so is the
     * lack of an entry from the start, unless the tenant removes identifiers. The answer is for the first position they share.
     */
    LocalOutcome inSlices(LookupBatch batch, ReadPoint point) {
        return inSlicesAt(batch, point, Long.MAX_VALUE);
    }

    /** The same, but without the newest write sets where the lookup can do without them. */
    LocalOutcome inPriorSlices(LookupBatch batch, ReadPoint point, long nowMillis) {
        LocalOutcome outcome = inSlicesAt(batch, point, nowMillis);
        // One slice may have shown an epoch that another still leaves out.
        return outcome == LocalOutcome.ANSWERED || batch.count() == 1 ? outcome : inSlices(batch, point);
    }

    private LocalOutcome inSlicesAt(LookupBatch batch, ReadPoint point, long nowMillis) {
        View view = point.view();
        if (!point.publication().hasLookupTable()) {
            return LocalOutcome.ELSEWHERE;
        }
        long asOf = point.position();
        long reach = batch.count() == 0 ? view.position() : Long.MAX_VALUE;
        batch.beginTry();
        for (int place = 0; place < batch.count(); place++) {
            long recordExactAt = batch.filter().listsAny() ? findRecord(batch, place, view) : -1;
            if (recordExactAt >= 0) {
                reach = Math.min(reach, recordExactAt);
                asOf = Math.max(asOf, batch.filter().readsSeenTimes() ? recordExactAt : batch.version(place));
                continue;
            }
            LookupKey key = batch.keyOf(place, hasher);
            int shard = view.placement().shardOfKey(key.key());
            ReadWindow.Part slice = sliceOn(shard);
            if (slice == null || !slice.epochs().holdsAllItHadAt(view.epoch())) {
                return LocalOutcome.ELSEWHERE;
            }
            long epoch = view.epochOf(shard);
            if (!slice.epochs().has(epoch)) {
                return LocalOutcome.BEHIND;
            }
            long exactAt = Math.max(view.position(), slice.position());
            reach = Math.min(reach, exactAt);
            Result result = batch.findInLookupTable(place, key, slice.records(), slice.stamp(), ids);
            for (int i = 0;
                    startOf(result, batch, place, point, exactAt) > asOf
                            && i < slice.priors().size();
                    i++) {
                ReadWindow.Prior prior = slice.priors().get(i);
                long priorExactAt = Math.max(view.position(), prior.position());
                if (prior.shownUntil() <= nowMillis
                        || priorExactAt < asOf
                        || !prior.epochs().has(epoch)) {
                    break;
                }
                exactAt = priorExactAt;
                int overwritten = prior.entries().indexOf(key.key());
                if (overwritten >= 0) {
                    result = batch.takeEntry(place, prior.entries().entry(overwritten, key.name()), ids);
                }
                // An identifier that came and went within an epoch has overwritten nothing.
                if (overwritten >= 0 || result == Result.ABSENT) {
                    reach = Math.min(reach, exactAt);
                }
            }
            if (result != Result.FOUND && result != Result.ABSENT) {
                return missed(result);
            }
            if (result == Result.FOUND && batch.filter().listsAny()) {
                return LocalOutcome.ELSEWHERE;
            }
            asOf = Math.max(asOf, startOf(result, batch, place, point, exactAt));
        }
        batch.setAsOf(asOf);
        return asOf <= reach ? LocalOutcome.ANSWERED : LocalOutcome.BEHIND;
    }

    /**
     * The lookup table has no members. But a profile's record is true over the same span as a copy, and its index entry is
     * only a hint. Gives the position at which the record is exact, or a negative number if none here has the identifier.
     */
    private long findRecord(LookupBatch batch, int place, View view) {
        long key = batch.keyInIndex(place, keys);
        ReadWindow.Part index = sliceOn(view.placement().shardOfKey(key));
        boolean hasCandidates = index != null && batch.findCandidates(key, index.records(), index.profilesStamp());
        for (int i = 0; hasCandidates && i < batch.candidates().size(); i++) {
            long handle = batch.candidates().getLong(i);
            int shard = view.placement().shardOfKey(keys.profile(handle));
            ReadWindow.Part slice = sliceOn(shard);
            if (slice != null
                    && slice.epochs().holdsAllItHadAt(view.epoch())
                    && slice.epochs().has(view.epochOf(shard))
                    && batch.findInProfile(place, handle, slice.records(), slice.profilesStamp(), ids)
                            == Result.FOUND) {
                return Math.max(view.position(), slice.position());
            }
        }
        return -1;
    }

    private ReadWindow.@Nullable Part sliceOn(int shard) {
        ReadWindow window = sliceWindows.get(shard);
        return window != null && window.state() instanceof ReadWindow.Part slice ? slice : null;
    }

    /** Opens the window of the home's replica, if that is here and may answer, and shows that it is still fresh. */
    void openHome(int homeShard) {
        homeWindow = openWindow(homeShard, borrowedHome);
    }

    void openSlices(Placement placement) {
        var open = new Int2ObjectOpenHashMap<ReadWindow>(2);
        for (int shardId : placement.shards()) {
            ReadWindow window = openWindow(shardId, borrowedSlices);
            if (window != null) {
                open.put(shardId, window);
            }
        }
        sliceWindows = open;
    }

    void shutWindows(Loop loop) {
        ReadWindow home = homeWindow;
        if (home != null) {
            home.shutFrom(loop);
        }
        sliceWindows.values().forEach(window -> window.shutFrom(loop));
    }

    /** For a default lookup, once this node has proved that it leads the home. Gives null if it does not. */
    CompletableFuture<@Nullable Resolution> inLeader(int homeShard, List<Identifier> identifiers) {
        Shard shard = shards.replicaIfAny(homeShard);
        return shard == null || !shard.group().isLeader()
                ? CompletableFuture.completedFuture(null)
                : shard.latest(tenantId)
                        .handle((tenant, thrown) -> thrown == null ? withHeap(tenant, identifiers) : null);
    }

    /** For a lookup that {@link #inHome}, in this very task, has turned down only for a large profile. */
    @Nullable
    Resolution withHeap(int homeShard, List<Identifier> identifiers) {
        Shard shard = shards.replicaIfAny(homeShard);
        TenantReplica tenant = shard == null ? null : shard.tenant(tenantId);
        return tenant != null && tenant.openWindow().equals(homeWindow) && tenant.isBetweenChanges()
                ? withHeap(tenant, identifiers)
                : null;
    }

    private @Nullable Resolution withHeap(TenantReplica tenant, List<Identifier> identifiers) {
        HomeReplica home = tenant.ownership().active();
        return home == null || !home.isWhole()
                ? null
                : WholeResolution.resolve(home.rules(), tenant.slice().records(), ids, identifiers);
    }

    private void addSliceWindow(ReadWindow window, int shardId) {
        var open = new Int2ObjectOpenHashMap<>(sliceWindows);
        open.put(shardId, window);
        sliceWindows = open;
    }

    private @Nullable ReadWindow openWindow(int shardId, BorrowedWindows borrowed) {
        ReadWindow own = shards.openWindow(shardId, tenantId);
        return own != null ? own : borrowed.renew(shardId);
    }

    /** From which position on the result is true. */
    private static long startOf(Result result, LookupBatch batch, int place, ReadPoint point, long exactAt) {
        return switch (result) {
            case FOUND -> batch.version(place);
            case ABSENT -> point.publication().mayRemove() ? exactAt : 0;
            case CHANGED, ON_HEAP -> 0;
        };
    }

    private static LocalOutcome missed(Result result) {
        return result == Result.CHANGED ? LocalOutcome.BEING_WRITTEN : LocalOutcome.LARGE_PROFILE;
    }
}

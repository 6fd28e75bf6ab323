package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.request.MixedBatch;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.replication.Attachment;
import io.idgraph.replication.Group;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of one shard: hands each committed command to its tenant, and checkpoints them all together. */
public final class Shard implements StateMachine {
    /** Of a checkpoint, and so of the records in a backup. */
    public static final int FORMAT_VERSION = 3;

    private static final Section[] SECTIONS = Section.values();
    private static final Feed[] FEEDS = Feed.values();

    /** As in live traffic. A backfill's log takes about three times as long to replay, and a split's far longer. */
    private static final int LOG_BYTES_PER_WORK_UNIT = 36;

    /** A snapshot keeps dropped tenants in memory, for a minute or more. Past this share of it, it begins again. */
    private static final int DROPPED_ONE_IN_MAX = 8;

    private final int id;
    private final ShardContext context;
    private final Listener listener;
    private final Histories histories;
    private final Int2ObjectMap<TenantReplica> tenants = new Int2ObjectLinkedOpenHashMap<>();
    private final SortedMap<Integer, TenantReplica> setAside = new TreeMap<>();
    private final DroppedTenants dropped = new DroppedTenants();
    private final Containment containment;
    private final MixedBatchRunner mixedBatches;
    private final DiskPurges purges;
    private final Fragments.Joiner fragments = new Fragments.Joiner();
    private @Nullable Group group;
    private @Nullable Proposer proposer;
    private @Nullable Leap leap;
    private long workAtSnapshot;
    private long activity = 1;
    private long bytes;
    private long bytesAtActivity;
    private long bytesDroppedSinceSnapshot;

    Shard(int id, ShardContext context, Map<Integer, FailedCommand> failedByTenant, Listener listener) {
        containment = new Containment(this::group, failedByTenant);
        this.id = id;
        this.context = context;
        this.listener = listener;
        histories = new Histories(
                context.ofHistories(id, this::historyIsDamaged),
                feed -> Section.HISTORY.label().constant(feed).toBytes());
        mixedBatches = new MixedBatchRunner(context.recentResults(), tenants::get);
        purges = new DiskPurges(context.loop(), histories, tenants::get, () -> {
            mixedBatches.keepResultsOffDisk();
            return group().scrub();
        });
    }

    public int id() {
        return id;
    }

    public Group group() {
        return Objects.requireNonNull(group);
    }

    /** Rises whenever a tenant here may have changed, so that nobody has to look at thousands of idle ones. */
    public long activity() {
        return activity;
    }

    void noteActivity() {
        activity++;
    }

    /** What all its tenants hold. */
    public long bytes() {
        if (bytesAtActivity != activity) {
            bytesAtActivity = activity;
            bytes = tenants.values().stream().mapToLong(TenantReplica::bytes).sum();
        }
        return bytes;
    }

    public Histories histories() {
        return histories;
    }

    public DiskPurges purges() {
        return purges;
    }

    public Collection<TenantReplica> tenants() {
        return tenants.values();
    }

    /** A copy. */
    public int[] tenantIds() {
        return tenants.keySet().toIntArray();
    }

    public int droppedCount() {
        return dropped.count();
    }

    public Collection<TenantReplica> tenantsSetAside() {
        return setAside.values();
    }

    /** Null also if it is set aside. */
    public @Nullable TenantReplica tenant(int tenantId) {
        TenantReplica tenant = tenants.get(tenantId);
        return tenant == null || tenant.whySetAside() != null ? null : tenant;
    }

    /** For calls that any replica may answer. One that has not heard of the tenant is merely behind. */
    public TenantReplica requireTenant(int tenantId) {
        requireNotSetAside(tenantId);
        TenantReplica tenant = tenants.get(tenantId);
        if (tenant != null) {
            return tenant;
        }
        throw ServiceException.tryOtherNode();
    }

    /** Completes once the command has run here, with the outcomes of any events in it. */
    public CompletableFuture<List<Outcomes>> propose(Command command) {
        GroupCalls.requireLeader(group);
        if (!command.concernsSetAside()) {
            requireNotSetAside(command.tenant().id());
        }
        context.beat().countWrites(1);
        return Objects.requireNonNull(proposer).propose(command.byteSize(), command::writeTo, false);
    }

    /** Stops the tenant on this shard for good. The cause ends the sentence "it is set aside, since". */
    public CompletableFuture<Void> setAside(TenantRef tenant, String cause) {
        return propose(Command.of(Command.Kind.SET_ASIDE, tenant, new ByteWriter().string(cause)))
                .thenAccept(_ -> {});
    }

    /** Completes once every part has run here, with a {@link MixedBatch.Fate} for each. */
    public CompletableFuture<byte[]> propose(MixedBatch batch, boolean mayLinger) {
        GroupCalls.requireLeader(group);
        context.beat().countWrites(mayLinger ? 0 : batch.parts().size());
        return Objects.requireNonNull(proposer)
                .propose(1 + batch.byteSize(), out -> batch.writeTo(out.u8(Command.MIXED_BATCH)), mayLinger);
    }

    /** Completes once this leader has run all that was committed for the tenant before the call. */
    public CompletableFuture<TenantReplica> latest(int tenantId) {
        return GroupCalls.requireLeader(group).readBarrier().thenCompose(_ -> {
            TenantReplica tenant = knownTenant(tenantId);
            return tenant.untilCaughtUp().thenApply(_ -> tenant);
        });
    }

    /** The same, for a caller to whom a tenant that is not here is no error. */
    public CompletableFuture<Optional<TenantReplica>> latestIfAny(int tenantId) {
        return latestEvenIfSetAside(tenantId).thenApply(tenant -> {
            requireNotSetAside(tenantId);
            return tenant;
        });
    }

    /** The same, with all that can run. Of a tenant that is set aside, only the log is sure to be sound. */
    public CompletableFuture<Optional<TenantReplica>> latestEvenIfSetAside(int tenantId) {
        return GroupCalls.requireLeader(group).readBarrier().thenCompose(_ -> {
            TenantReplica tenant = tenants.get(tenantId);
            return tenant == null || !tenant.hasWork()
                    ? CompletableFuture.completedFuture(Optional.ofNullable(tenant))
                    : tenant.untilCaughtUp().thenApply(_ -> Optional.of(tenant));
        });
    }

    /** For a caller who has passed a read barrier, so that a tenant that is not here does not exist. */
    public TenantReplica knownTenant(int tenantId) {
        requireNotSetAside(tenantId);
        TenantReplica tenant = tenants.get(tenantId);
        if (tenant == null) {
            throw HomeOwnership.unknownTenant();
        }
        return tenant;
    }

    /** Whether the tenant's state here is recent enough for {@code at_least} reads. */
    public boolean isFresh(TenantReplica tenant) {
        return tenant.freshAt(logFreshAt()) >= context.loop().millis() - TenantReplica.STALE_MILLIS_MAX;
    }

    /** A time, on the loop's clock, at which this replica's log lacked nothing committed. */
    public long logFreshAt() {
        long staleness = group().stalenessMillis();
        return staleness == Long.MAX_VALUE ? Long.MIN_VALUE : context.loop().millis() - staleness;
    }

    @Override
    public Object apply(byte[] entry) {
        noteActivity();
        long freshAt = logFreshAt();
        List<CompletableFuture<?>> results = new ArrayList<>();
        var in = new ByteReader(entry);
        in.requireVersion("an entry of a shard's log", Command.FORMAT_VERSION);
        while (in.hasMore()) {
            List<MixedBatch> row = new ArrayList<>();
            while (in.hasMore() && in.skipIf(Command.MIXED_BATCH)) {
                row.add(MixedBatch.read(in));
            }
            if (row.isEmpty()) {
                results.add(accept(Command.read(in), freshAt));

            } else {
                mixedBatches.accept(row, freshAt, results);
            }
        }
        return new Proposer.Accepted(results);
    }

    @Override
    public boolean hasBacklog() {
        return tenants.values().stream().anyMatch(TenantReplica::hasWork);
    }

    @Override
    public boolean waitsForDisk() {
        return histories.waitsForDisk();
    }

    @Override
    public long replayBytes() {
        return (histories.work() - workAtSnapshot) * LOG_BYTES_PER_WORK_UNIT + bytesDroppedSinceSnapshot;
    }

    @Override
    public Snapshot snapshot() {
        tenants.values().forEach(TenantReplica::finishEvent);
        if (containment.reloadIfDamaged()) {
            return Snapshots.endless();
        }
        workAtSnapshot = histories.work();
        bytesDroppedSinceSnapshot = 0;
        dropped.snapshotOpened();
        // First, so that the copies of their tails die young.
        List<Snapshot> parts = new ArrayList<>(List.of(histories.snapshot()));
        for (TenantReplica tenant : tenants.values()) {
            parts.add(Snapshots.labelled(tenant.ref().writeTo(Section.TENANT.label()), tenant.snapshot()));
        }
        parts.add(Snapshots.of(Section.MIXED_RECEIPTS.label().add(mixedBatches::writeTo)));
        parts.add(Snapshots.of(Section.PURGES.label().add(purges::writeTo)));
        parts.add(Snapshots.of(Section.DROPPED.label().add(dropped::writeTo)));
        if (leap != null) {
            parts.add(Snapshots.of(Section.LEAP.label().add(leap::writeTo)));
        }

        parts.add(Snapshots.onClose(dropped::snapshotClosed));
        long droppedMax = bytes() / DROPPED_ONE_IN_MAX;
        return Snapshots.whole(
                histories.attachments(),
                () -> bytesDroppedSinceSnapshot > droppedMax,
                Snapshots.cut(Snapshots.concat(parts), context.settings().chunkBytes(), Section.FRAGMENT.label()));
    }

    /** The waiting commands may have been answered already, so they run first and keep their positions. */
    @Override
    public void resumeAfterLoss(int seconds) {
        tenants.values().forEach(TenantReplica::finishWork);
        leap = new Leap(seconds);
        for (TenantReplica tenant : tenants.values()) {
            tenant.resumeAfterLoss(leap);
        }
    }

    @Override
    public void restore(byte[] chunk) {
        var in = new ByteReader(chunk);
        in.requireVersion("a shard's checkpoint", FORMAT_VERSION);
        switch (in.constant(SECTIONS)) {
            case TENANT -> tenantFor(TenantRef.read(in)).restore(in);
            case PURGES -> purges.restore(in);
            case HISTORY -> histories.of(in.constant(FEEDS)).restore(in);
            case OLD_LOG -> histories.restoreFromEarlierRelease(Feed.LOG, in);
            case OLD_CHANGES -> histories.restoreFromEarlierRelease(Feed.CHANGES, in);
            case MIXED_RECEIPTS -> mixedBatches.restore(in);
            case DROPPED -> dropped.restore(in);
            case LEAP -> leap = Leap.read(in);
            case FRAGMENT -> restoreFragment(in.bool(), in.raw(in.remaining()));
        }
    }

    @Override
    public void attach(Attachment attachment, byte[] summary) {
        var in = new ByteReader(summary);
        in.requireVersion("a shard's history", FORMAT_VERSION);
        in.constant(SECTIONS);
        histories.of(in.constant(FEEDS)).attach(attachment, in);
    }

    /** If the checkpoint names the file, loading it finds the damage, and the replica fetches another. */
    private void historyIsDamaged() {
        if (group != null) {
            group.reloadState();
        }
    }

    private void restoreFragment(boolean last, byte[] fragment) {
        byte[] whole = fragments.add(fragment, last);
        if (whole != null) {
            restore(whole);
        }
    }

    @Override
    public void start(Group started) {
        group = started;
        histories.start();
        purges.start();
        // A restart may have cut these short, and a fetched checkpoint skips the entry that began them.
        dropped.forEach(purges::purgeAll);
        proposer = new Proposer(context.loop(), context.beat(), started);
        tenants.values().stream().filter(TenantReplica::hasWork).forEach(context.scheduler()::wake);
        listener.started(this);
    }

    @Override
    public void leadershipChanged(boolean leading) {
        listener.leadershipChanged(this, leading);
        containment.reloadIfDamaged();
    }

    @Override
    public void close() {
        listener.closed(this);
        tenants.values().forEach(TenantReplica::close);
        tenants.clear();
        histories.close();
        purges.close();
        group = null;
    }

    /** That of the last loss, if there was one. */
    @Nullable
    Leap leap() {
        return leap;
    }

    Containment containment() {
        return containment;
    }

    void noteSetAside(TenantReplica tenant) {
        setAside.put(tenant.ref().id(), tenant);
    }

    /** A follower may be the only replica on which the tenant has failed. */
    private void requireNotSetAside(int tenantId) {
        if (dropped.contains(tenantId)) {
            throw HomeOwnership.unknownTenant();
        }
        TenantReplica tenant = setAside.isEmpty() ? null : setAside.get(tenantId);
        if (tenant != null) {
            throw group().isLeader() ? tenant.setAsideFailure() : ServiceException.tryOtherNode();
        }
    }

    private CompletableFuture<List<Outcomes>> accept(Command command, long freshAt) {
        if (command.kind() == Command.Kind.DROP) {
            drop(command.tenant().id());
            return CompletableFuture.completedFuture(List.of());
        }
        return dropped.contains(command.tenant().id())
                ? CompletableFuture.failedFuture(HomeOwnership.unknownTenant())
                : tenantFor(command.tenant()).accept(command, freshAt);
    }

    private void drop(int tenantId) {
        dropped.add(tenantId);
        setAside.remove(tenantId);
        TenantReplica tenant = tenants.remove(tenantId);
        purges.purgeAll(tenantId);
        if (tenant != null) {
            bytesDroppedSinceSnapshot += tenant.bytes();
            dropped.free(tenant);
        }
    }

    private TenantReplica tenantFor(TenantRef ref) {
        return tenants.computeIfAbsent(ref.id(), _ -> new TenantReplica(this, ref, context));
    }

    /** Follows a replica's life. */
    interface Listener {
        void started(Shard shard);

        void leadershipChanged(Shard shard, boolean leading);

        void closed(Shard shard);
    }

    /** The ordinal is stored. */
    private enum Section {
        TENANT,
        /** This and the next are in versions 1 and 2 only. */
        OLD_LOG,
        OLD_CHANGES,
        /** Part of another chunk, such as a giant profile, that would not fit in a message. */
        FRAGMENT,
        LEAP,
        MIXED_RECEIPTS,
        DROPPED,
        HISTORY,
        PURGES;

        ByteWriter label() {
            return new ByteWriter().u8(FORMAT_VERSION).constant(this);
        }
    }
}

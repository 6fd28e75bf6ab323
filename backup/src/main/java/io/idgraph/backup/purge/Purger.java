package io.idgraph.backup.purge;

import io.idgraph.backup.logarchive.LogArchiver;
import io.idgraph.backup.purge.PurgeMessages.ArchivePruned;
import io.idgraph.backup.purge.PurgeMessages.PurgeShard;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Purges;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.state.Erasures;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Dates the erasures of the homes that this node leads, sends those that are due in one {@link Wave}, and notes what is
 * done. It keeps nothing that the next leader needs.
 */
public final class Purger {
    private static final long TICK_MILLIS = 1_000;

    /** After this a purge leaves a gap in the archived log, which brings on a snapshot. */
    private static final long ARCHIVE_WAIT_MILLIS = 30_000;
    /** A wave that waits for a node must not keep later erasures readable. */
    private static final long NEXT_WAVE_MILLIS = Duration.ofMinutes(1).toMillis();
    /** A spread tenant is ready a little after the others that fell due with it, and is to share their wave. */
    private static final int GATHER_TICKS = 3;

    private static final long OVERDUE_MILLIS = Duration.ofHours(1).toMillis();

    /** @param epoch the last whose write sets may have the values */
    private record Due(Purges.Reach reach, long epoch, long since) {}

    private final LeaderContext context;
    private final Calls calls;
    private final Shards shards;
    private final Sequencers sequencers;
    /** The oldest, and perhaps the newest. */
    private final List<Wave> waves = new ArrayList<>();

    // By tenant, the stages of a purge: due, and ready for a wave.
    private final Map<Integer, Due> due = new HashMap<>();
    private final SortedMap<Integer, Purges.Reach> ready = new TreeMap<>();
    private final Set<Integer> heldByCopy = new TreeSet<>();

    private long quietTicks;
    private long neededTicks;
    private boolean needsWave;

    public Purger(LeaderContext context, Calls calls, Shards shards, Sequencers sequencers) {
        this.calls = calls;
        this.context = context;
        this.shards = shards;
        this.sequencers = sequencers;
    }

    public void start() {
        calls.serve(Method.ARCHIVE_PRUNED, (_, in) -> {
            var news = ArchivePruned.read(in);
            return archivePruned(shards.leader(news.shard()), news);
        });
        calls.serve(Method.WAVE_ENDED, (_, in) -> {
            var done = PurgeShard.read(in);
            return waveEnded(shards.leader(done.shard()), done.orders());
        });
        context.loop().every(TICK_MILLIS, this::tick);
    }

    public List<Problem> problems() {
        Stream<String> late = waves.stream()
                .filter(wave -> wave.ageMillis() > OVERDUE_MILLIS)
                .limit(1)
                .map(wave -> "a purge has waited over an hour for " + wave.describeAwaited());
        Stream<String> kept = heldByCopy.stream()
                .flatMap(tenant -> keptCopyOf(tenant).stream())
                .map(copy -> "erased values are still in the kept copy %s. Run: idgraph tenant delete %s --confirm %s"
                        .formatted(copy, copy, copy));
        return Stream.concat(late, kept)
                .map(text -> new Problem("purge_waiting", text))
                .toList();
    }

    private void tick() {
        waves.stream().filter(Wave::isDone).forEach(Wave::tellHomes);
        waves.removeIf(Wave::isDone);
        lookAtHomes();
        // The news of a wave's end is lost if it meets a home that is moving.
        quietTicks = waves.isEmpty() && !heldByCopy.containsAll(ready.keySet()) ? quietTicks + 1 : 0;
        needsWave |= quietTicks * TICK_MILLIS > NEXT_WAVE_MILLIS;
        needsWave &= !ready.isEmpty();
        neededTicks = needsWave ? neededTicks + 1 : 0;
        if (neededTicks > (due.isEmpty() ? 0 : GATHER_TICKS)
                && (waves.isEmpty() || waves.getLast().ageMillis() >= NEXT_WAVE_MILLIS)) {
            needsWave = false;
            waves.subList(Math.min(1, waves.size()), waves.size()).clear();
            waves.add(new Wave(
                    context,
                    calls,
                    ready.entrySet().stream()
                            .map(one -> new Wave.Order(one.getKey(), one.getValue()))
                            .toList()));
        }
        waves.forEach(Wave::advance);
    }

    private void lookAtHomes() {
        OptionalLong sure = context.directory().sureMillis();
        if (sure.isEmpty()) {
            ready.clear();
            return; // A few fast clocks must not drop a week of history.
        }
        long now = sure.getAsLong();
        IntSet led = new IntOpenHashSet();

        for (Shard shard : List.copyOf(shards.all())) {
            if (shard.equals(shards.replicaIfAny(shard.id())) && shard.group().isLeader()) {
                for (int id : sequencers.withErasures(shard)) {
                    TenantReplica tenant = shard.tenant(id);
                    if (tenant != null && hasErasures(tenant)) {
                        led.add(id);
                        Futures.detach(Futures.attempt(() -> look(shard, tenant, now)));
                    }
                }
            }
        }
        Stream.of(due, ready).forEach(stage -> stage.keySet().retainAll(led));
        heldByCopy.retainAll(led);
    }

    private boolean hasErasures(TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        if (home == null || home.rules().erasures().isEmpty()) {
            return false;
        }
        TenantEntry entry = context.directory().cachedTenant(tenant.ref().id());
        return entry != null && !entry.isStandIn();
    }

    private CompletableFuture<Void> look(Shard shard, TenantReplica tenant, long now) {
        int id = tenant.ref().id();
        HomeReplica home = tenant.ownership().require();
        Purges purges = home.purges();
        Erasures erasures = home.rules().erasures();
        int hours = home.rules().policy().purgeAfterHours();
        ready.computeIfPresent(id, (_, reach) -> reach.last() > purges.done().last() ? reach : null);
        purges.due(now, hours, erasures.concealedThrough())
                .filter(reach -> !reach.equals(ready.get(id)))
                .ifPresent(reach -> due.putIfAbsent(
                        id, new Due(reach, home.view().epoch(), context.loop().millis())));
        prepare(shard, tenant, home);
        watchKeptCopy(id);

        BackupSetting setting = context.directory().backups().setting();
        TenantEntry entry = Objects.requireNonNull(context.directory().cachedTenant(id));
        Purges next = !setting.hasArchive()
                        && setting.holdingPurgesOf(entry.lineage()).isEmpty()
                ? purges.listed(Purges.Listing.NO_ARCHIVE, ArchiveMarks.NO_ARCHIVE)
                : purges.countingIn(folder());
        if (next.equals(purges)) {
            next = purges.seeing(new Purges.Reach(erasures.latest(), erasures.lastMention()), now, hours);
        }
        return next.equals(purges) ? noteShipped(shard, tenant, now) : note(shard, tenant, next);
    }

    /**
     * Notes when the archive has all the values. Pruning takes a day longer than the archive's keep, so if dated only at
     * their purge they would seem to outlast it.
     */
    private CompletableFuture<Void> noteShipped(Shard shard, TenantReplica tenant, long now) {
        int id = tenant.ref().id();
        HomeReplica home = tenant.ownership().require();
        Purges purges = home.purges();
        ArchiveMarks marks = shard.histories().archived();
        long folder = marks.cluster();
        Purges.Reach reach = purges.halfway(
                        now,
                        home.rules().policy().purgeAfterHours(),
                        home.rules().erasures().concealedThrough(),
                        folder)
                .filter(_ -> folder != ArchiveMarks.NO_ARCHIVE && keptCopyOf(id).isEmpty())
                .orElse(null);
        if (reach == null) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        long asked = purges.done().last();
        for (FormerHome former : home.formerHomes()) {
            if (former.throughPosition() > asked && asked < reach.last()) {
                asked = former.throughPosition();
                answers.add(LogArchiver.hasShipped(context, id, former, folder));
            }
        }
        answers.add(CompletableFuture.completedFuture(
                Math.max(asked, marks.spanOf(id).through()) >= reach.last()));
        return Futures.all(answers)
                .thenCompose(_ -> answers.stream().allMatch(CompletableFuture::join)
                        ? note(shard, tenant, purges.shipped(reach, folder))
                        : CompletableFuture.completedFuture(null));
    }

    /** The slices must have the erasure, and the home must be rid of the write sets that took it there. */
    private void prepare(Shard shard, TenantReplica tenant, HomeReplica home) {
        int id = tenant.ref().id();
        Due next = due.get(id);
        if (next == null) {
            return;
        }
        ArchiveMarks marks = shard.histories().archived();
        if (home.recent().outboxes().stream().anyMatch(outbox -> outbox.epoch() <= next.epoch())) {
            sequencers.of(shard, tenant).forgetEpochsSoon();
        } else if (marks.cluster() == ArchiveMarks.NO_ARCHIVE
                || marks.spanOf(id).through() >= next.reach().last()
                || context.loop().millis() - next.since() >= ARCHIVE_WAIT_MILLIS) {
            due.remove(id);
            ready.put(id, next.reach());
            needsWave = true;
        }
    }

    /** Such a copy may be all that is left of some events, so only an operator may end it. */
    private void watchKeptCopy(int tenant) {
        if (ready.containsKey(tenant) && keptCopyOf(tenant).isPresent()) {
            heldByCopy.add(tenant);
        } else {
            needsWave |= heldByCopy.remove(tenant);
        }
    }

    private Optional<String> keptCopyOf(int tenant) {
        return context.directory().deletions().keptCopiesOf(tenant).stream()
                .map(TenantEntry::name)
                .findFirst();
    }

    /** If it fails, the caller tries the next leader. */
    private CompletableFuture<ByteWriter> waveEnded(Shard shard, List<Wave.Order> orders) {
        return Futures.all(
                        orders.stream().map(order -> notePurged(shard, order)).toList())
                .thenApply(_ -> new ByteWriter());
    }

    /** A note is void if another came first, as the date of a new erasure may, so this goes on until one is taken. */
    private CompletableFuture<Void> notePurged(Shard shard, Wave.Order order) {
        return shard.latestEvenIfSetAside(order.tenant()).thenCompose(_ -> {
            TenantReplica tenant = shard.tenant(order.tenant());
            HomeReplica home = tenant == null ? null : tenant.ownership().active();
            if (tenant == null
                    || home == null
                    || home.purges().done().last() >= order.reach().last()) {
                return CompletableFuture.completedFuture(null);
            }
            return note(shard, tenant, home.purges().purged(order.reach(), folder()))
                    .thenCompose(_ -> notePurged(shard, order));
        });
    }

    private long folder() {
        return context.directory().backups().setting().cluster();
    }

    private CompletableFuture<ByteWriter> archivePruned(Shard shard, ArchivePruned news) {
        List<CompletableFuture<Void>> noted = new ArrayList<>();
        for (ArchivePruned.Tenant listed : news.tenants()) {
            TenantReplica tenant = shard.tenant(listed.id());
            if (tenant != null && tenant.ownership().active() != null && news.folder() == folder()) {
                noted.add(note(
                        shard, tenant, tenant.ownership().require().purges().listed(listed.listing(), news.folder())));
            }
        }
        return Futures.all(noted).thenApply(_ -> new ByteWriter());
    }

    private static CompletableFuture<Void> note(Shard shard, TenantReplica tenant, Purges next) {
        return next.equals(tenant.ownership().require().purges())
                ? CompletableFuture.completedFuture(null)
                : shard.propose(Command.of(Command.Kind.NOTE_PURGES, tenant.ref(), next.writeTo(new ByteWriter())))
                        .thenAccept(_ -> {});
    }
}

package io.idgraph.control.catalog;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.NodeEntry.Standing;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Counters;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything the control group stores: nodes, shards, cells, tenants and keys. It is a pure function of its changes, so the
 * group's replicas and every node's copy are the same thing at different versions. Only {@link #tenant(String)} and
 * {@link ApiKeys#find} may be called off the loop.
 */
public final class Catalog {
    public static final int TENANTS_MAX = 100_000;

    private static final int OLD_TENANTS_MAX = 50_000;

    final NavigableMap<String, NodeEntry> nodes = new TreeMap<>();
    final NavigableMap<Integer, ShardEntry> groups = new TreeMap<>();
    private final TenantTable tenants = new TenantTable();
    private final ApiKeys keys = new ApiKeys();
    private final Cells cells = new Cells();
    private final LossRecords losses = new LossRecords();

    /** The tenants and stand-ins that others have replaced. */
    private final EndedTenants replaced = new EndedTenants();

    private final DeletedTenants deleted = new DeletedTenants();
    final EndedTenants former = new EndedTenants();

    final Map<String, Long> retiredAt = new TreeMap<>();
    final NavigableSet<String> unconfirmedLeavers = new TreeSet<>();
    final NavigableSet<Integer> shardsGivenUp = new TreeSet<>();
    private final SettingDates settingDates = new SettingDates();
    SkippedVersions skipped = SkippedVersions.NONE;
    private final RecentChanges recent = new RecentChanges();
    BackupSetting backup = BackupSetting.NONE;
    int storedFormat = CatalogFormat.FORMAT;
    volatile long version;
    long layoutVersion;
    long mark;
    volatile long timesInDoubtUntil;
    int level = Levels.FIRST;
    int lossSeconds;
    int nextTenantId = 1;
    int nextShardId = 1;

    // Remembered until the next change, since a thousand nodes may ask in between.
    private @Nullable List<ShardEntry> openShards;
    private @Nullable CatalogImage image;

    public static Catalog read(ByteReader in) {
        return CatalogFormat.read(in);
    }

    /** See {@link CatalogImage#writePiece}. */
    public void readPiece(ByteReader in) {
        in.list(TenantRecord::read).forEach(this::put);
        keys.restore(in, storedFormat);
    }

    public ByteWriter writeTo(ByteWriter out) {
        return image().writeTo(out);
    }

    public CatalogImage image() {
        if (image == null) {
            image = CatalogFormat.imageOf(this);
        }
        return image;
    }

    /** The format that it was read from. */
    public int storedFormat() {
        return storedFormat;
    }

    /** Rises with each change. No other history has the same one: see {@link Leaps}. */
    public long version() {
        return version;
    }

    /** That of the last change that {@linkplain Change#mayAffectLayout may affect the layout}, or a later one. */
    public long layoutVersion() {
        return layoutVersion;
    }

    /** Whether a copy with this version has changes that this history lacks. */
    public boolean hasSkipped(long otherVersion) {
        return skipped.contains(otherVersion);
    }

    /** A copy. */
    public SkippedVersions skippedVersions() {
        return skipped;
    }

    /** See {@link Change.Marked}. It is 0 before that. */
    public long mark() {
        return mark;
    }

    /** See {@link Change.ClocksSet}. It is 0 before that. Any thread. */
    public long timesInDoubtUntil() {
        return timesInDoubtUntil;
    }

    public int level() {
        return level;
    }

    /** The loops that have not retired, as they last described themselves. */
    public Stream<NodeInfo> members() {
        return nodes.values().stream().filter(node -> !node.isRetired()).map(NodeEntry::info);
    }

    /** What tells a cluster of release 0.2.0 or earlier from any other: a hash of its first tenant's secret seed, or 0. */
    public long markOfFirstTenant() {
        TenantRecord first = tenant(1);
        return first == null ? 0 : KeyHash.of("cluster " + first.entry().seed()).first();
    }

    /** When the control group last lost changes, in seconds since 2025, or the later era claimed for that. It is 0 before any loss. */
    public int lossSeconds() {
        return lossSeconds;
    }

    void goOnIn(int era) {
        lossSeconds = Math.max(lossSeconds, era);
    }

    /** The changes after a version, or null if they are no longer all kept, or it is from another history. */
    public @Nullable List<Change> changesAfter(long known) {
        return hasChangesAfter(known)
                ? writeChangesAfter(known, Integer.MAX_VALUE, new ByteWriter())
                        .reader()
                        .list(Change::read)
                : null;
    }

    public boolean hasChangesAfter(long known) {
        return countChangesAfter(known) >= 0;
    }

    int countChangesAfter(long known) {
        return recent.countBetween(known, version);
    }

    /** The first of them as a list, if it {@link #hasChangesAfter has} them. */
    public ByteWriter writeChangesAfter(long known, int most, ByteWriter out) {
        return recent.write(countChangesAfter(known), Math.min(most, countChangesAfter(known)), out);
    }

    public @Nullable NodeEntry node(String id) {
        return nodes.get(id);
    }

    /** In order of ID, retired ones included. */
    public Collection<NodeEntry> nodes() {
        return Collections.unmodifiableCollection(nodes.values());
    }

    public boolean isRetired(String id) {
        NodeEntry node = nodes.get(id);
        return node != null && node.isRetired();
    }

    /** The last version before the node's retirement, or 0. A disk whose copy is no later is from before that. */
    public long retiredAt(String id) {
        return retiredAt.getOrDefault(id, 0L);
    }

    /** 0 for a group that is unknown. */
    public long generationOf(int group) {
        ShardEntry entry = groups.get(group);
        return entry == null ? 0 : entry.generation();
    }

    public int activeNodeCount() {
        return (int) nodes.values().stream().filter(NodeEntry::isActive).count();
    }

    public boolean canSpareNode() {
        return NodeEntry.countActiveNodes(nodes.values()) > ShardEntry.REPLICAS;
    }

    public @Nullable ShardEntry group(int id) {
        return groups.get(id);
    }

    /** The control group and all shards, in order of ID. */
    public Collection<ShardEntry> groups() {
        return Collections.unmodifiableCollection(groups.values());
    }

    /** Whether it is a shard that has never had a leader. */
    public boolean isUnborn(int group) {
        ShardEntry entry = groups.get(group);
        return entry == null ? hasGivenUp(group) : group != ShardEntry.CONTROL_GROUP && !entry.open();
    }

    /** Such a shard is never listed again, whatever its founders report. */
    public boolean hasGivenUp(int shard) {
        return shardsGivenUp.contains(shard);
    }

    /** The shards that may be given tenants. */
    public List<ShardEntry> openShards() {
        if (openShards == null) {
            openShards = groups.tailMap(ShardEntry.CONTROL_GROUP, false).values().stream()
                    .filter(ShardEntry::open)
                    .toList();
        }
        return openShards;
    }

    public int nextShardId() {
        return nextShardId;
    }

    public @Nullable TenantRecord tenant(int id) {
        return tenants.withId(id);
    }

    public @Nullable TenantRecord standInFor(int tenantId) {
        TenantRecord tenant = tenant(tenantId);
        return tenant == null ? null : standIn(tenant.entry().name());
    }

    /** The one that is to take this name. */
    public @Nullable TenantRecord standIn(String name) {
        return tenants.standInsByName().get(name + TenantEntry.STAND_IN_SUFFIX);
    }

    public Collection<TenantRecord> standIns() {
        return tenants.standInsByName().values();
    }

    /** Never a stand-in. */
    public @Nullable TenantRecord tenant(String name) {
        return tenants.named(name);
    }

    /** Oldest first. Walking them decodes each. */
    public Collection<TenantRecord> tenants() {
        return tenants.records;
    }

    /** How many are meant to have data there. */
    public int tenantsOn(int shard) {
        return tenants.countOn(shard);
    }

    public boolean hasSpreadTenant() {
        return tenants.hasSpread();
    }

    /** Any thread. */
    public boolean hasWriteQuota() {
        return tenants.hasWriteQuota();
    }

    TenantTable tenantTable() {
        return tenants;
    }

    /** Whether it is deleted, or another tenant or stand-in has taken its place. */
    public boolean isReplaced(int id, long seed) {
        return replaced.contains(id, seed) || isDeleted(id, seed);
    }

    /** A deletion from another cluster's archive may have the number and the seed of a copy that lives here. */
    public boolean isDeleted(int id, long seed) {
        return deleted.covers(id, seed) && tenant(id) == null;
    }

    /** Those for which {@link #isReplaced} may hold. */
    public Stream<Integer> endedTenants() {
        return Stream.concat(replaced.ids(), deleted.ids());
    }

    public DeletedTenants deleted() {
        return deleted;
    }

    EndedTenants replaced() {
        return replaced;
    }

    /** Those whose names a stand-in has taken. */
    EndedTenants formerTenants() {
        return former;
    }

    public LossRecords losses() {
        return losses;
    }

    /** The retired nodes that may not know it, and so may still take keys that are revoked since. */
    public List<String> unconfirmedLeavers() {
        return unconfirmedLeavers.stream().filter(this::isRetired).toList();
    }

    public Cells cells() {
        return cells;
    }

    public SettingDates settingDates() {
        return settingDates;
    }

    public BackupSetting backup() {
        return backup;
    }

    public ApiKeys keys() {
        return keys;
    }

    public void apply(Change change) {
        switch (settingDates.admit(change)) {
            case Change.Dated _ -> {}
            case Change.NodeJoined(var info, long incarnation) ->
                join(info, incarnation, old -> old.hadOtherDisk(incarnation));
            case Change.NodeRejoined(var info, long incarnation) -> join(info, incarnation, NodeEntry::namedNoDisk);
            case Change.NodeDraining(var id) -> {
                if (canSpareNode()) {
                    nodes.replaceAll((_, loop) -> loop.drainingWith(id));
                }
            }
            case Change.NodeRetired(var id, boolean mustConfirm) -> {
                nodes.computeIfPresent(id, (_, loop) -> loop.retiredIfDraining());
                retiredAt.put(id, version);
                if (mustConfirm) {
                    unconfirmedLeavers.add(id);
                }
            }
            case Change.NodeLeft(var id) -> unconfirmedLeavers.remove(id);
            case Change.ShardCreated(var shard) -> {
                if (!hasGivenUp(shard.id())
                        && groups.putIfAbsent(shard.id(), shard) == null
                        && !shard.wanted().isEmpty()) {
                    cells.assign(cells.ofNode(shard.wanted().getFirst()), List.of(), List.of(shard.id()));
                }
                skipUsedShardIds();
            }
            case Change.ShardGivenUp(int shard) -> {
                if (isUnborn(shard)) {
                    groups.remove(shard);
                    shardsGivenUp.add(shard);
                }
            }
            case Change.CellAssigned(int cell, var members, var shards) -> cells.assign(cell, members, shards);
            case Change.ReplicasSeen seen -> groups.computeIfPresent(seen.shard(), (_, old) -> old.with(seen));
            case Change.Marked(long drawn) -> mark = mark == 0 ? drawn : mark;
            case Change.ReplicasWanted(int id, var wanted) ->
                groups.computeIfPresent(id, (_, old) -> old.withWanted(wanted));
            case Change.TenantAsked asked -> new TenantChanges(this).ask(asked, TENANTS_MAX);
            case Change.OldTenantAsked(var asked) -> new TenantChanges(this).ask(asked, OLD_TENANTS_MAX);
            case Change.PartitionsAsked(int id, int partitions) -> new TenantChanges(this).widen(id, partitions);
            case Change.QuotaSet(int id, var quota) -> new TenantChanges(this).change(id, old -> old.withQuota(quota));
            case Change.HomeSeen(int id, int home, int moves) ->
                new TenantChanges(this).change(id, old -> old.withHome(home, Math.max(moves, old.homeMoves())));
            case Change.PlacementWanted(int id, int home, var shards) ->
                new TenantChanges(this).change(id, old -> old.withWish(home, shards));
            case Change.StandInAsked(int id, int inPlaceOf) -> new StandInChanges(this).makeFor(id, inPlaceOf);
            case Change.TenantReplaced(int id, int standIn) -> new StandInChanges(this).replace(id, standIn);
            case Change.StandInMade(var standIn, int replaces) -> new StandInChanges(this).make(standIn, replaces);
            case Change.StandInOpened opened -> new StandInChanges(this).open(opened);
            case Change.StandInGivenUp(int standIn) -> new StandInChanges(this).giveUp(standIn);
            case Change.TenantDeleted(var deletion) -> new DeletionChanges(this).apply(deletion);
            case Change.TenantRecalled recalled -> new OldSuccessions(this).recall(recalled);
            case Change.TenantGivenUp(int tenant, long seed) -> new OldSuccessions(this).giveUp(tenant, seed);
            case Change.TenantReinstated(var tenant, int inPlaceOf) ->
                new OldSuccessions(this).reinstate(tenant, inPlaceOf);
            case Change.LossAccepted loss -> new LossChanges(this).accept(loss);
            case Change.ClusterRestored restore -> new LossChanges(this).restoredByMark(restore);
            case Change.ForkFound(int id, var verdict) -> losses.noteFork(id, verdict);
            case Change.RollbackFound(var rollback) -> new LossChanges(this).rolledBack(rollback);
            case Change.EraClaimed(long era) -> losses.eras().noteClaim(era);
            case Change.CensusAsked(int shard) -> losses.askForCensus(shard);
            case Change.CensusEnded(var result) -> new LossChanges(this).endCensus(result);
            case Change.ForkMet(var node) -> losses.holds().noteFork(node);
            case Change.HoldsLifted lifted -> losses.liftHolds(lifted);
            case Change.ClocksSet(long until) -> timesInDoubtUntil = Math.max(timesInDoubtUntil, until);
            case Change.KeysResumed _ -> losses.resumeKeys();
            case Change.Leapt leapt -> {
                if (leapt.lossSeconds() > 0) {
                    losses.noteLoss(version, level, backup);
                    lossSeconds = Math.toIntExact(Counters.secondsPast(lossSeconds, leapt.lossSeconds()));
                }
                nextTenantId = leapt.nextTenantId() > 0 ? leapt.nextTenantId() : nextTenantId;
                nextShardId = leapt.nextShardId() > 0 ? leapt.nextShardId() : nextShardId;
                skipUsedShardIds();
            }
            case Change.LevelRaised(int next) -> {
                if (members().allMatch(member -> member.levels().contains(next))) {
                    level = Math.max(level, next);
                }
            }
            case Change.BackupSet(var before, var setting) -> new LossChanges(this).setArchive(before, setting, false);
            case Change.BackupSetWithCensus(var before, var setting) ->
                new LossChanges(this).setArchive(before, setting, true);
            case Change.BackupTurnedOff(var before, var setting) ->
                new LossChanges(this).turnArchiveOff(before, setting);
            case Change.KeyCreated(var key) -> keys.add(key);
            case Change.TenantKeyCreated(int id, var key) -> new TenantChanges(this).addKey(id, key);
            case Change.OldKeyCreated(var key) -> keys.add(key, ApiKeys.OLD_TOTAL_MAX);
            case Change.KeyRevoked(var hash) -> keys.revoke(hash);
        }

        recent.add(version, change);
        skipped = skipped.withLeap(version, change.versionAfter(version));
        version = change.versionAfter(version);
        image = null;
        if (change.mayAffectLayout()) {
            layoutVersion = version;
            openShards = null;
        }
    }

    /** For a restore. It leaps past every version and ID that lost changes may have used, and any earlier copy may follow it. */
    public void beginAgain(int seconds, RandomGenerator random) {
        boolean isOfFirstLevel = level == Levels.FIRST;
        // Before the leap, since the first level would not note the version that the census needs.
        level = Math.max(level, Levels.SECOND);
        apply(Leaps.pastLoss(version, seconds, random));
        skipped = SkippedVersions.NONE;
        if (isOfFirstLevel) {
            recent.clear(); // No change tells of the level, so copies must take the whole.
        }
    }

    /** Leaps past changes that may have been lost. */
    public void resumeAfterDoubt(int seconds, long random) {
        if (version > 0) {
            apply(Leaps.afterDoubt(version, seconds, random));
        }
    }

    private void skipUsedShardIds() {
        while (groups.containsKey(nextShardId) || hasGivenUp(nextShardId)) {
            nextShardId++;
        }
    }

    int takeTenantId() {
        while (isUsed(nextTenantId)) {
            nextTenantId++;
        }
        return nextTenantId++;
    }

    public boolean isUsed(int tenantId) {
        return tenant(tenantId) != null || replaced.contains(tenantId) || deleted.hasNumber(tenantId);
    }

    /** A retired node's ID may be used again, but only with another disk. */
    private void join(NodeInfo info, long incarnation, Predicate<NodeEntry> isBack) {
        NodeEntry old = nodes.get(info.id());
        Standing standing = old == null || (old.isRetired() && isBack.test(old)) ? Standing.ACTIVE : old.standing();
        NodeEntry first = LoopIds.isFirst(info.id()) ? null : nodes.get(LoopIds.nodeOf(info.id()));
        if (first != null) { // Further loops come and go with the first.
            standing = old == null || first.isActive() ? first.standing() : old.standing();
        } else if (old == null || old.standing() != standing) {
            cells.admit(info, nodes.values());
        }
        nodes.put(info.id(), new NodeEntry(info, incarnation, standing));
        // It has been let in, so its other history is gone.
        losses.holds().forgetForks(List.of(info.id()));
    }

    /** Its records may then be freed. */
    void end(int tenantId) {
        TenantRecord ended = tenants.unlist(tenantId);
        if (ended != null) {
            replaced.add(tenantId, ended.entry().seed());

            losses.forget(tenantId);
        }
    }

    void endWithName(TenantEntry tenant) {
        end(tenant.id());
        tenants.freeName(tenant.name());
    }

    void put(TenantRecord tenant) {
        losses.noteListed(tenant.entry());
        tenants.put(tenant);
    }

    void put(ShardEntry shard) {
        groups.put(shard.id(), shard);
        skipUsedShardIds();
    }
}

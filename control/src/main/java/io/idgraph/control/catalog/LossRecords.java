package io.idgraph.control.catalog;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of losses: those accepted, the census that follows, and whether keys may be used. Only
 * {@link #holdsAllTenants}, {@link #holds} and {@link #areKeysSuspended} may be called off the loop.
 */
public final class LossRecords {
    private final Map<Integer, Change.LossAccepted> accepted = new TreeMap<>();
    private final Map<Integer, Verdict> verdicts = new TreeMap<>();
    private final Set<Integer> listedAsLost = new TreeSet<>();
    private final RestoreEras eras = new RestoreEras();
    private final HistoryHolds holds = new HistoryHolds();
    private volatile @Nullable OpenCensus open;
    private int lastEnded;

    /** The ID under which the cluster wrote to its archive until it was last restored, or 0. */
    private long archivedUnder;

    /** Until an operator resumes them. */
    private volatile boolean keysSuspended;

    /** Whether keys will be suspended unless the open census applies the archive's revocations. */
    private boolean awaitsRevocations;

    /** The version from which the catalog leapt at its last loss. It is 0 once a census of all has ended. */
    long versionAtLoss;

    /** From a restore until the cluster next writes to an archive, or forgoes one. The first level does not keep it. */
    boolean awaitsArchive;

    public boolean awaitsArchive() {
        return awaitsArchive;
    }

    public RestoreEras eras() {
        return eras;
    }

    public HistoryHolds holds() {
        return holds;
    }

    public long versionAtLoss() {
        return versionAtLoss;
    }

    /** False if most of the control group's disks have never been in doubt, so that none of its history can be lost. */
    public boolean mayHaveGoneBack() {
        return versionAtLoss != 0 || lastEnded != 0;
    }

    /** Nothing has served since a restore whose census is open, so the version before that one still counts. */
    void noteLoss(long version, int level, BackupSetting backup) {
        if (level >= Levels.SECOND && !holdsAllTenants()) {
            versionAtLoss = version;
            holds.setAwaitsComparison(Feature.HISTORY_HOLDS.isOnAt(level) && backup.writes());
        }
    }

    /** A later doubt is not the one that was judged. */
    void liftHolds(Change.HoldsLifted lifted) {
        if (lifted.versionAtLoss() == versionAtLoss) {
            holds.setAwaitsComparison(false);
        }
        holds.forgetForks(lifted.forkedNodes());
    }

    public @Nullable OpenCensus openCensus() {
        return open;
    }

    public long archivedUnder() {
        return archivedUnder;
    }

    public int lastCensusEnded() {
        return lastEnded;
    }

    public boolean censusCovers(int shard) {
        OpenCensus census = open;
        return census != null && census.covers(shard);
    }

    public boolean holdsAllTenants() {
        OpenCensus census = open;
        return census != null && census.coversAll();
    }

    public boolean areKeysSuspended() {
        return keysSuspended;
    }

    public @Nullable Verdict verdictOn(int tenant) {
        return verdicts.get(tenant);
    }

    /** Whether this very change decided its shard's last loss. */
    public boolean hasAccepted(Change.LossAccepted loss) {
        return loss.equals(accepted.get(loss.shard()));
    }

    void accept(Change.LossAccepted loss) {
        accepted.put(loss.shard(), loss);
        extendCensus(false, List.of(loss.shard()));
    }

    void restored(Change.ClusterRestored restore, BackupSetting before, int level) {
        if (level >= Levels.SECOND && !awaitsArchive) {
            // A kept copy serves only by its verdict.
            verdicts.entrySet().removeIf(old -> old.getValue().isSound() && !listedAsLost.contains(old.getKey()));
        }
        awaitsArchive = level >= Levels.SECOND;
        versionAtLoss = before.writes() || holdsAllTenants() ? versionAtLoss : 0;
        archivedUnder = before.writes() ? before.cluster() : archivedUnder;
        // While revocations are still awaited nothing has served, so this restore forgets none.
        keysSuspended |= !restore.keepsKeys() && !before.writes() && !awaitsRevocations;
        awaitsRevocations |= !restore.keepsKeys();
        holds.setAwaitsBackupSetting(Feature.HISTORY_HOLDS.isOnAt(level) && !before.writes() && !before.wasWritten());
        extendCensus(true, restore.shards());
        // After that, so that other threads see one hold or the other.
        holds.setAwaitsComparison(false);
    }

    void beginArchiving(boolean needsCensus) {
        if (needsCensus) {
            extendCensus(true, List.of());
            holds.setAwaitsBackupSetting(false);
        } else if (holds.awaitsBackupSetting()) {
            goOnAlone();
        }
        awaitsArchive = false;
    }

    /** Does nothing unless the tenants still wait to be compared with an archive. */
    void forgoArchive() {
        if (holds.awaitsBackupSetting() || holdsAllTenants()) {
            goOnAlone();
        }
    }

    private void goOnAlone() {
        holds.goOnAloneIn(eras.cold().isEmpty() ? 0 : eras.cold().getLast());
        awaitsArchive = false;
    }

    void askForCensus(int shard) {
        if (!censusCovers(shard)) {
            extendCensus(false, List.of(shard));
        }
    }

    /** Voids the reports that an open census has gathered. */
    void restartCensus() {
        if (open != null) {
            extendCensus(false, List.of());
        }
    }

    /** Says whether the result is that of the open census. */
    boolean endCensus(CensusResult result) {
        OpenCensus census = open;
        if (census == null || census.number() != result.number()) {
            return false;
        }
        result.findings()
                .forEach(finding -> verdicts.merge(
                        finding.tenant(),
                        finding.verdict(),
                        awaitsArchive ? Verdict::followedUnarchivedBy : Verdict::followedBy));
        keysSuspended |= awaitsRevocations && !result.hasAppliedRevocations();
        awaitsRevocations = false;
        versionAtLoss = census.coversAll() ? 0 : versionAtLoss;
        lastEnded = census.number();
        return true;
    }

    /** Comes last, since other threads then use the tenants and keys. */
    void release() {
        open = null;
    }

    /** An archive that is set later must still be compared with where the tenant went back to. No census shows this. */
    void handOn(int recovered, int successor) {
        Verdict old = verdicts.get(recovered);
        if (old != null && !eras.cold().isEmpty()) {
            verdicts.put(successor, new Verdict(0, old.position(), old.furthest(), null));
        }
    }

    void noteFork(int tenant, Verdict verdict) {
        verdicts.merge(tenant, verdict, Verdict::followedBy);
    }

    void noteKept(int tenant, long position) {
        verdicts.merge(tenant, new Verdict(0, position, position, null), (old, next) -> old.isSound() ? next : old);
    }

    void resumeKeys() {
        keysSuspended = false;
        awaitsRevocations = false;
    }

    void noteListed(TenantEntry tenant) {
        if (tenant.name().startsWith(LossChanges.LOST_PREFIX + tenant.id())) {
            listedAsLost.add(tenant.id());
        }
    }

    Set<Integer> listedAsLost() {
        return listedAsLost;
    }

    void forget(int tenant) {
        listedAsLost.remove(tenant);
        verdicts.remove(tenant);
    }

    private void extendCensus(boolean coversAll, List<Integer> shards) {
        OpenCensus before = Objects.requireNonNullElse(open, new OpenCensus(lastEnded, false, List.of()));
        open = new OpenCensus(
                before.number() + 1,
                before.coversAll() || coversAll,
                Stream.concat(before.shards().stream(), shards.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    void restore(ByteReader in) {
        in.list(Change.LossAccepted::read).forEach(loss -> accepted.put(loss.shard(), loss));
        in.list(item -> verdicts.put(item.smallVarint(), Verdict.read(item)));
        open = in.optional(item -> new OpenCensus(item.smallVarint(), item.bool(), Lists.readShards(item)));
        lastEnded = in.smallVarint();
        archivedUnder = in.i64();
        keysSuspended = in.bool();
        awaitsRevocations = in.bool();
    }

    void writeTo(ByteWriter out) {
        out.list(accepted.values(), Change.LossAccepted::writeFields);
        out.list(
                verdicts.entrySet(),
                (tenant, item) -> item.varint(tenant.getKey()).add(tenant.getValue()::writeTo));
        out.optional(
                open,
                (census, item) -> Lists.writeShards(
                        census.shards(), item.varint(census.number()).bool(census.coversAll())));
        out.varint(lastEnded).i64(archivedUnder).bool(keysSuspended).bool(awaitsRevocations);
    }
}

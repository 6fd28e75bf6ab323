package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.archive.SnapshotListing;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant's snapshots in the archive, and the next step that they need. The archive itself is the only record. */
final class TenantBackup {
    private static final long RELIST_MILLIS = Duration.ofHours(1).toMillis();
    private static final long RETRY_MILLIS_MIN = 1_000;
    private static final long RETRY_MILLIS_MAX = 60_000;

    /** Long enough for the store to have finished or dropped every call of a failed attempt. */
    private static final long SETTLE_MILLIS = 120_000;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final Findings findings;
    private final Map<SnapshotId, Long> failedAt = new LinkedHashMap<>();
    private final List<SnapshotId> underWay = new ArrayList<>();
    private final Set<SnapshotId> damaged = new HashSet<>();
    private final Pace snapshots = new Pace();
    private final Pace upkeep = new Pace();
    private TenantEntry tenant;
    private LogSurvey.@Nullable Home home;
    private @Nullable SnapshotListing listing;
    private LogExtent logExtent = LogExtent.UNKNOWN;
    private long relistAt;
    private boolean isBusy;
    private boolean needsNewStart;
    private boolean isUnborn;

    /** When it was last seen not to need a {@code RESCUE}. */
    private long safeAt;

    /** In order of urgency. Until {@code RESCUE} is done, a restore would miss something. */
    enum Step {
        SURVEY,
        RESCUE,
        RENEW,
        TIDY
    }

    TenantBackup(BackupContext context, Destination destination, Findings findings, TenantEntry tenant) {
        this.context = context;
        archive = destination.archive();
        cluster = destination.cluster();
        this.findings = findings;
        this.tenant = tenant;
        safeAt = context.loop().millis();
    }

    TenantEntry tenant() {
        return tenant;
    }

    /** A recovery gives the tenant another internal ID, and perhaps a log that does not continue the archive's. */
    void update(TenantEntry entry, LogSurvey.@Nullable Home surveyed, LogExtent extent) {
        boolean isRecovered = entry.id() != tenant.id();
        needsNewStart |= isRecovered;
        tenant = entry;
        home = surveyed;
        logExtent = extent;
        if (isRecovered || (isUnborn && surveyed != null)) {
            isUnborn = false;
            snapshots.ended(context.loop().millis(), null);
        }
        if (isUnborn || (listing != null && !needsRescue(listing))) {
            safeAt = context.loop().millis();
        }
    }

    /** Whether it is only a name, since the call that made it was cut short. */
    boolean isUnborn() {
        return isUnborn;
    }

    /** What the archive has cannot be trusted to restore the tenant's present state. */
    void startAnew() {
        needsNewStart = true;
    }

    /** Null until the tenant's folder has been listed. */
    @Nullable
    SnapshotListing listing() {
        return listing;
    }

    boolean awaitsListing() {
        return listing == null && upkeep.failure == null;
    }

    /** The snapshots that may yet appear in the folder. */
    List<SnapshotId> unsettled() {
        return Stream.concat(underWay.stream(), failedAt.keySet().stream()).toList();
    }

    /** Pruning must not wait for a snapshot that a full archive refuses, so the two are paced apart. */
    @Nullable
    Step next(Retention retention, boolean mayTake) {
        long now = context.loop().millis();
        if (isBusy || listing == null) {
            return !isBusy && now >= upkeep.notBefore ? Step.SURVEY : null;
        }
        if (mayTake && now >= snapshots.notBefore) {
            if (needsRescue(listing)) {
                return Step.RESCUE;
            }
            // Without a sure time the new one would be as stale.
            if (context.directory().sureMillis().isPresent() && needsRenewal(listing, retention)) {
                return Step.RENEW;
            }
        }
        boolean isUntidy = now >= relistAt
                || !expired(listing, retention).isEmpty()
                || !overtaken(listing, retention).isEmpty()
                || failedAt.values().stream().anyMatch(at -> now - at > SETTLE_MILLIS);
        return isUntidy && now >= upkeep.notBefore ? Step.TIDY : null;
    }

    /** Never fails. */
    CompletableFuture<?> run(Step step, Retention retention) {
        isBusy = true;
        Pace pace = step == Step.RESCUE || step == Step.RENEW ? snapshots : upkeep;
        CompletableFuture<Void> work = Futures.attempt(() -> switch (step) {
            case SURVEY -> list().thenAccept(_ -> {});
            case RESCUE, RENEW -> take().thenAccept(_ -> {});
            case TIDY ->
                list().thenCompose(found -> tidy(found, retention))
                        .thenCompose(_ -> list())
                        .thenAccept(_ -> {});
        });
        return work.handle((_, thrown) -> {
            isBusy = false;
            pace.ended(context.loop().millis(), thrown == null ? null : ServiceException.of(thrown));
            return step;
        });
    }

    CompletableFuture<SavedSnapshot> take() {
        if (listing == null) {
            return list().thenCompose(_ -> take());
        }
        var id = context.newSnapshotId(cluster, tenant, listing.saved());
        boolean followsAnother = !listing.saved().isEmpty();
        boolean wasNeeded = needsNewStart;
        needsNewStart = false;
        underWay.add(id);
        return Futures.attempt(() -> context.taker().take(tenant, archive.url(), id, logExtent, followsAnother))
                .handle((manifest, thrown) -> {
                    underWay.remove(id);
                    isUnborn = thrown != null
                            && home == null
                            && ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT;
                    if (thrown != null) {
                        needsNewStart |= wasNeeded;
                        failedAt.put(id, context.loop().millis());
                        throw ServiceException.of(thrown);
                    }
                    note(manifest.saved());
                    snapshots.ended(context.loop().millis(), null);
                    return manifest.saved();
                });
    }

    /** Why a snapshot that is due has been failing for this long, if so. */
    @Nullable
    String lastingFailure(long millis) {
        return !isUnborn && context.loop().millis() - snapshots.failingSince > millis ? snapshots.failure : null;
    }

    /** Whether a restore has needed a new snapshot for this long, whatever holds that up. */
    boolean isOverdue(long millis) {
        return listing != null && needsRescue(listing) && context.loop().millis() - safeAt > millis;
    }

    BackupStatus.Tenant status(BarKeeper bars, long unprunedFromMillis) {
        List<SavedSnapshot> saved = listing == null ? List.of() : listing.saved();
        SavedSnapshot newest = saved.isEmpty() ? null : saved.getLast();
        Long archivedTo = null;
        if (newest != null) {
            archivedTo = home == null ? newest.position() : home.reachFrom(newest.position());
        }
        return new BackupStatus.Tenant(
                tenant.name(),
                home == null ? null : home.position(),
                archivedTo,
                bars.archivedTo(tenant.lineage().id(), home),
                saved.isEmpty() ? null : saved.getFirst(),
                newest,
                awaitsListing()
                        ? "its snapshots have yet to be listed; ask again"
                        : snapshots.failure != null ? snapshots.failure : upkeep.failure,
                hasLogSinceBirth(saved, unprunedFromMillis));
    }

    /** A restored tenant was not born empty. The bound on pruning leads by over an hour, in which a first snapshot begins. */
    private boolean hasLogSinceBirth(List<SavedSnapshot> saved, long unprunedFromMillis) {
        return !saved.isEmpty()
                && saved.getFirst().id().begunMillis() > unprunedFromMillis
                && tenant.lineage().ancestors().isEmpty()
                && home != null
                && home.reachFrom(0) >= saved.getFirst().position();
    }

    private boolean needsRescue(SnapshotListing found) {
        return found.saved().isEmpty()
                || needsNewStart
                || (home != null && home.gapThrough() > found.saved().getLast().position());
    }

    private boolean needsRenewal(SnapshotListing found, Retention retention) {
        return retention.isStale(found.saved(), home == null ? 0 : home.position())
                || found.unfinished().stream().anyMatch(id -> retention.needsOvertaking(id, found.saved()));
    }

    private void note(SavedSnapshot taken) {
        if (listing != null) {
            listing = new SnapshotListing(
                    Stream.concat(listing.saved().stream(), Stream.of(taken))
                            .distinct()
                            .sorted(Comparator.comparingLong(SavedSnapshot::position))
                            .toList(),
                    listing.unfinished());
        }
    }

    /** The first wait is shortened by chance, so that thousands of tenants are not listed at once. */
    private CompletableFuture<SnapshotListing> list() {
        return archive.snapshots(cluster, tenant.lineage().id()).thenApply(found -> {
            long wait = listing == null ? context.loop().random().nextLong(RELIST_MILLIS) : RELIST_MILLIS;
            relistAt = context.loop().millis() + wait;
            listing = found;
            return found;
        });
    }

    /** While the snapshot that would be left oldest is damaged, the one before it stands in for it. */
    private List<SavedSnapshot> expired(SnapshotListing found, Retention retention) {
        int base = retention.expiredAmong(found.saved());
        while (base > 0 && damaged.contains(found.saved().get(base).id())) {
            base--;
        }
        return found.saved().subList(0, base);
    }

    private List<SnapshotId> overtaken(SnapshotListing found, Retention retention) {
        return found.unfinished().stream()
                .filter(id -> !underWay.contains(id) && retention.isOvertaken(id, found.saved()))
                .toList();
    }

    private CompletableFuture<Void> tidy(SnapshotListing found, Retention retention) {
        long now = context.loop().millis();
        List<SnapshotId> settled = new ArrayList<>(failedAt.keySet());
        settled.removeIf(id -> now - failedAt.getOrDefault(id, now) <= SETTLE_MILLIS);
        List<SnapshotId> overtaken = overtaken(found, retention);
        List<SnapshotId> litter = found.unfinished().stream()
                .filter(id -> settled.contains(id) || retention.isAbandoned(id) || overtaken.contains(id))
                .toList();
        var files = new SnapshotFiles(archive);
        return Sweep.over(litter, 1, files::deleteParts).thenCompose(_ -> {
            settled.forEach(failedAt::remove);
            List<SavedSnapshot> expired = expired(found, retention);
            return expired.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : replace(expired, found.saved().get(expired.size()), files, retention);
        });
    }

    /** Older snapshots go only once the one that replaces them has been read back whole. */
    private CompletableFuture<Void> replace(
            List<SavedSnapshot> expired, SavedSnapshot base, SnapshotFiles files, Retention retention) {
        return files.flawOf(base).thenCompose(flaw -> {
            if (flaw.isEmpty()) {
                return context.requireInForce(cluster, retention)
                        .thenCompose(_ -> Sweep.over(expired, 1, files::delete));
            }
            damaged.add(base.id());
            needsNewStart = true;
            return findings.add(flaw.get());
        });
    }

    /** Spaces the attempts at one kind of step. */
    private static final class Pace {
        long notBefore = Long.MIN_VALUE;
        long failingSince;

        @Nullable
        String failure;

        void ended(long now, @Nullable ServiceException thrown) {
            if (failure == null) {
                failingSince = now;
            }
            notBefore = now
                    + (thrown == null ? 0 : Math.clamp((now - failingSince) / 2, RETRY_MILLIS_MIN, RETRY_MILLIS_MAX));
            failure = thrown == null ? null : thrown.getMessage();
        }
    }
}

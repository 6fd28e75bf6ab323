package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One control leader's care of one archive. Its successor needs nothing from it, and starts by listing the archive. */
final class ArchiveMaintenance {
    private static final long SURVEY_MILLIS = 5_000;
    private static final long PATIENCE_MILLIS = 30_000;
    private static final long LISTING_MILLIS = 2_000;
    private static final long POLL_MILLIS = 50;

    /** A round looks at every tenant, so rounds are fewer in a large cluster. */
    private static final int TENANTS_PER_MILLI_OF_REST = 4;

    private final BackupContext context;
    private final Destination destination;
    private final Findings findings;
    private final RegisterKeeper register;
    private final BarKeeper bars;
    private final EraKeeper eras;
    private final ExtentKeeper extents;
    private final LogSurvey survey;
    private final SnapshotSchedule schedule;
    private final LogPruner pruner;
    private long surveyAt = Long.MIN_VALUE;
    private long roundAt = Long.MIN_VALUE;

    ArchiveMaintenance(BackupContext context, Destination destination) {
        this.context = context;
        this.destination = destination;
        findings = new Findings(destination);
        register = new RegisterKeeper(context, destination);
        bars = new BarKeeper(context, destination);
        eras = new EraKeeper(destination.archive());
        extents = new ExtentKeeper(context, destination);
        survey = new LogSurvey(context, destination.cluster());
        schedule = new SnapshotSchedule(context, destination, findings);
        pruner = new LogPruner(context, destination, schedule);
    }

    Destination destination() {
        return destination;
    }

    void tick() {
        register.tick();
        long now = context.loop().millis();
        if (now >= surveyAt) {
            surveyAt = now + SURVEY_MILLIS;

            Futures.detach(survey.refresh().thenRun(() -> {
                bars.update(survey);
                schedule.update(survey);
                register.noteUnborn(schedule.tenants().stream()
                        .filter(TenantBackup::isUnborn)
                        .map(backup -> backup.tenant().lineage().id())
                        .collect(Collectors.toSet()));
                eras.update(survey.highestPosition());
                updateExtent();
            }));
        }
        if (now >= roundAt) {
            schedule.update(survey);
            roundAt = now + schedule.tenants().size() / TENANTS_PER_MILLI_OF_REST;
            var retention = retention();
            schedule.run(retention, register.hasSaved());
            pruner.tick(retention, survey);
        }
    }

    private void updateExtent() {
        boolean recordsRemovals =
                Feature.REMOVALS_IN_EXTENT.isOnAt(context.directory().level());
        extents.update(survey.extent(), recordsRemovals ? bars.ends() : Map.of(), retention());
    }

    void end() {
        register.stop();
        schedule.pause();
    }

    CompletableFuture<Boolean> awaitRegister(long deadline) {
        return register.await(deadline);
    }

    /** They count once the extent would show their loss, in a folder that has a register and no clones to hide them. */
    CompletableFuture<Boolean> awaitErasures(int id, long position) {
        TenantEntry tenant = context.directory().cachedTenant(id);
        if (tenant == null || register.hasClones() || survey.begunMillis() == 0) {
            return CompletableFuture.completedFuture(false);
        }
        long lineage = tenant.lineage().id();
        return bars.await(tenant, position)
                .thenCompose(isSaved -> isSaved && register.hasSaved()
                        ? extents.await(lineage, bars.endOf(lineage), this::updateExtent)
                        : CompletableFuture.completedFuture(false));
    }

    String whyNoRegister() {
        return register.obstacle();
    }

    /** Also waits for the removals up to the snapshot, which a restore to an earlier position needs. */
    CompletableFuture<SavedSnapshot> take(TenantEntry tenant) {
        if (schedule.find(tenant.lineage().id()) == null) {
            schedule.update(survey);
        }
        TenantBackup backup = schedule.find(tenant.lineage().id());
        if (backup == null) {
            return ServiceException.failed(Failure.UNKNOWN_TENANT, "the tenant is gone");
        }
        return backup.take()
                .thenCompose(taken -> new Patience(context.loop(), PATIENCE_MILLIS)
                        .with(() -> bars.save(backup.tenant(), taken.position()))
                        .thenApply(_ -> taken));
    }

    boolean isUnsettled(SnapshotId snapshot) {
        return schedule.isUnsettled(snapshot);
    }

    boolean isUnborn(long lineage) {
        TenantBackup backup = schedule.find(lineage);
        return backup != null && backup.isUnborn();
    }

    /** As the homes say now. */
    CompletableFuture<BackupStatus> status() {
        long deadline = context.loop().millis() + LISTING_MILLIS;
        return survey.refresh()
                .thenRun(() -> schedule.update(survey))
                .thenCompose(_ -> awaitListings(deadline))
                .thenApply(_ -> {
                    schedule.update(survey);
                    return new BackupStatus(
                            context.catalog().setting(),
                            register.isCurrent(),
                            schedule.tenants().stream()
                                    .map(tenant -> tenant.status(bars, extents.unprunedFromMillis()))
                                    .sorted(Comparator.comparing(BackupStatus.Tenant::name))
                                    .toList());
                });
    }

    /** Gives what is wrong with a tenant's removals, and mends it. */
    CompletableFuture<List<String>> checkBars(ArchivedBars folder) {
        TenantBackup backup = schedule.find(folder.lineage());
        LogSurvey.Home home =
                backup == null ? null : survey.homeOf(backup.tenant().id());
        return backup == null || home == null ? folder.flawsAfter(0) : bars.check(backup.tenant(), home);
    }

    /** Takes the outcome of a check of the whole archive. */
    CompletableFuture<Void> checked(List<String> flaws, List<Long> harmedLineages) {
        harmedLineages.stream()
                .flatMap(lineage -> Stream.ofNullable(schedule.find(lineage)))
                .forEach(TenantBackup::startAnew);
        extents.checkSoon();
        return flaws.isEmpty() ? findings.clear() : findings.add(flaws.getFirst());
    }

    List<Problem> problems() {
        return Stream.of(register.problems(), schedule.problems(), findings.problems(), pruner.problems())
                .flatMap(List::stream)
                .toList();
    }

    private CompletableFuture<Void> awaitListings(long deadline) {
        return context.loop().millis() >= deadline
                        || schedule.tenants().stream().noneMatch(TenantBackup::awaitsListing)
                ? CompletableFuture.completedFuture(null)
                : Futures.sleep(context.loop(), POLL_MILLIS).thenCompose(_ -> awaitListings(deadline));
    }

    /** A minority of wrong clocks must not expire anything. */
    private Retention retention() {
        long keepMillis = context.catalog().setting().keepMillis();
        OptionalLong sure = context.directory().sureMillis();
        boolean mayExpire = sure.isPresent() && extents.allowsPruningBefore(sure.getAsLong() - keepMillis);
        return new Retention(sure.orElseGet(context.directory()::lateMillis), keepMillis, mayExpire);
    }
}

package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.archive.Registers;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.SkippedVersions;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Archives the tenants' names, the keys, the revocations and the deletions at each change, and again if the archive spoils them. */
final class RegisterKeeper {
    private static final long CHECK_MILLIS = 10_000;
    private static final long RETRY_MILLIS = 1_000;

    /** A register is written whole, so a rest after each makes a stream of changes share one. */
    private static final int RECORDS_PER_MILLI_OF_REST = 50;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final long beganAt;
    private final StrayMarks strayMarks;
    private final ForgottenCatalog forgotten;
    private final Set<Long> rivals = new HashSet<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private List<String> copies = List.of();
    private long writtenVersion;
    private Set<Long> unborn = Set.of();
    private Set<Long> savedUnborn = Set.of();

    /** Goes on rising while the catalog's changes leave the register as it is. */
    private long savedVersion = -1;

    private @Nullable String lastFailure;
    private boolean isBusy;
    private boolean isDeleting;
    private boolean hasInherited;
    private boolean hasClones;
    private long saveAt = Long.MIN_VALUE;
    private long checkAt;

    private record Waiter(long version, long deadline, CompletableFuture<Boolean> isSaved) {}

    RegisterKeeper(BackupContext context, Destination destination) {
        this.context = context;
        archive = destination.archive();
        cluster = destination.cluster();
        beganAt = context.loop().millis();
        strayMarks = new StrayMarks(context, archive, cluster);
        forgotten = new ForgottenCatalog(context, archive, cluster);
    }

    /** Whether the archive has a register, as it must before any snapshot. */
    boolean hasSaved() {
        return !copies.isEmpty();
    }

    boolean hasClones() {
        return hasClones;
    }

    /** Why a wait has ended in vain. */
    String obstacle() {
        return lastFailure != null ? lastFailure : "the archive " + archive.url() + " did not answer in time";
    }

    List<Problem> problems() {
        if (hasClones && !context.catalog().awaitsComparison()) {
            return List.of(
                    new Problem(
                            "archive_forked",
                            "unmarked clones have written to the cluster's folder in " + archive.url()
                                    + ", so a restore may stop for a choice. Stop them, and begin a new folder with idgraph backup off and idgraph backup set"));
        }
        if (!context.catalog().awaitsComparison()
                || (lastFailure == null && context.loop().millis() < beganAt + DoubtedShards.PATIENCE_MILLIS)) {
            return List.of();
        }
        return List.of(DoubtedShards.problem(
                "the tenants' keys get 503", obstacle(), context.directory().nodesOf(ShardEntry.CONTROL_GROUP)));
    }

    boolean isCurrent() {
        if (hasSaved() && !context.catalog().mayHaveChangedSince(savedVersion)) {
            savedVersion = context.directory().version();
            return true;
        }
        return false;
    }

    /** Whether all that this node's catalog has now reached the archive by the deadline. */
    CompletableFuture<Boolean> await(long deadline) {
        var waiter = new Waiter(context.directory().version(), deadline, new CompletableFuture<>());
        waiters.add(waiter);
        tick();
        return waiter.isSaved();
    }

    /** @param lineages of the tenants that are only names */
    void noteUnborn(Set<Long> lineages) {
        unborn = lineages;
    }

    void tick() {
        long now = context.loop().millis();
        boolean isCurrent = isCurrent() && unborn.equals(savedUnborn);
        if (!isBusy && !isCurrent && now >= saveAt) {
            save();
        } else if (!isBusy && isCurrent && now >= checkAt) {
            check();
        }
        for (Waiter waiter : List.copyOf(waiters)) {
            boolean isSaved = hasSaved() && savedVersion >= waiter.version();
            if (isSaved || now >= waiter.deadline()) {
                waiters.remove(waiter);
                waiter.isSaved().complete(isSaved);
            }
        }
    }

    void stop() {
        saveAt = Long.MAX_VALUE;
        checkAt = Long.MAX_VALUE;
        List.copyOf(waiters).forEach(waiter -> waiter.isSaved().complete(false));
    }

    private void save() {
        BackupCatalog catalog = context.catalog();
        long version = context.directory().version();
        var register = new Register(
                false,
                Register.namesAndSeedsOf(catalog.tenants(), unborn),
                catalog.keys(),
                catalog.revoked(),
                List.copyOf(context.directory().deletions().all()),
                context.directory().censuses().coldEras());
        SkippedVersions skipped =
                Feature.REGISTER_LEAPS.isOnAt(context.directory().level()) ? catalog.skippedVersions() : null;
        Set<Long> unbornNow = unborn;
        int records = register.tenants().size()
                + register.keys().size()
                + register.revoked().size();
        isBusy = true;
        CompletableFuture<List<String>> saving = forgotten
                .ruleOut()
                .thenCompose(_ -> register.save(
                        archive, cluster, version, skipped, context.loop().random()));
        Futures.whenDone(saving, (saved, failure) -> {
            isBusy = false;
            long now = context.loop().millis();
            saveAt = Math.max(saveAt, now + (failure == null ? records / RECORDS_PER_MILLI_OF_REST : RETRY_MILLIS));
            lastFailure = failure == null ? null : failure.getMessage();
            if (failure == null) {
                copies = saved;
                savedUnborn = unbornNow;
                writtenVersion = version;
                savedVersion = version;
                deleteOlder();
                tick();
            }
        });
    }

    /** This is also how an idle cluster learns that its archive is gone: the write that follows fails. */
    private void check() {
        isBusy = true;
        checkAt = context.loop().millis() + CHECK_MILLIS;
        CompletableFuture<Void> checking = Sweep.over(copies, archive::get)
                .thenCompose(_ -> lookForClones())
                .thenCompose(_ -> noteRivals())
                .thenCompose(_ -> strayMarks.clear())
                .thenCompose(_ -> inheritRivals());
        deleteOlder();
        Futures.whenDone(checking, (_, failure) -> {
            isBusy = false;
            if (failure != null) {
                copies = List.of();
            }
        });
    }

    /** Nothing waits for it: a store that refuses deletes must still get all else. The refusal is listed as a problem. */
    private void deleteOlder() {
        if (!isDeleting) {
            isDeleting = true;
            long version = writtenVersion;
            Futures.whenDone(
                    Register.deleteAll(
                            archive,
                            cluster,
                            older -> older < version && context.catalog().hasHad(older)),
                    (_, _) -> {
                        isDeleting = false;
                        if (writtenVersion > version) {
                            deleteOlder();
                        }
                    });
        }
    }

    /** Never fails. A register that this node has yet to hear of may be its successor's, so it asks first. */
    private CompletableFuture<Void> lookForClones() {
        return Register.versions(archive, cluster)
                .thenCompose(versions -> (hasHadAll(versions)
                                ? CompletableFuture.completedFuture(true)
                                : context.isInUse(cluster))
                        .thenCompose(isInUse -> noteClones(isInUse && !hasHadAll(versions))))
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    /** Until this catalog has a version that theirs lacks, their register passes for its successor. */
    private CompletableFuture<Void> noteClones(boolean areThere) {
        return (areThere && !hasClones
                        ? context.catalog().advance(context.deadline())
                        : CompletableFuture.<Void>completedFuture(null))
                .thenRun(() -> hasClones = areThere);
    }

    private boolean hasHadAll(List<Long> versions) {
        return versions.stream().allMatch(context.catalog()::hasHad);
    }

    /** A restore prefers the latest cluster, unless an earlier one was still alive. */
    private CompletableFuture<Void> noteRivals() {
        return archive.clusters()
                .thenCompose(all -> Sweep.over(
                        all.stream()
                                .filter(other -> other > cluster && !rivals.contains(other))
                                .toList(),
                        this::noteRival));
    }

    /** The folder that noted a drill may be deleted before the drill's. Never fails. */
    private CompletableFuture<Void> inheritRivals() {
        if (hasInherited) {
            return CompletableFuture.completedFuture(null);
        }
        return Registers.read(archive)
                .thenCompose(registers -> Sweep.over(registers.drillsBefore(cluster), this::noteRival))
                .thenRun(() -> hasInherited = true)
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    /** If the cluster has left this folder, the later one may be its own. */
    private CompletableFuture<Void> noteRival(long other) {
        return context.isInUse(cluster)
                .thenCompose(isInUse -> isInUse
                        ? archive.put(ArchivePaths.rivals(cluster) + ArchivePaths.number(other), new ByteWriter())
                                .thenRun(() -> rivals.add(other))
                        : CompletableFuture.completedFuture(null));
    }
}

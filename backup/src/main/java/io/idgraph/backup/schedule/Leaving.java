package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Registers;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells an archive that the cluster goes on without it, so that no restore trusts it to know of all revocations. */
record Leaving(BackupContext context, BackupSetting old, BackupSetting next) {
    private static final long WAIT_MILLIS = 3_000;
    private static final long SECOND_WAIT_MILLIS = 500;
    private static final long RETRY_MILLIS = 5_000;

    /**
     * Comes before the change, and fails if the cluster's own folder stays unmarked. A new folder at the same URL speaks for
     * the old one.
     *
     * @param abandons whether the operator accepts an unmarked folder
     * @param change gives whether it was made
     */
    CompletableFuture<Boolean> with(boolean abandons, Function<BackupSetting, CompletableFuture<Boolean>> change) {
        CompletableFuture<String> obstacle = mark().handle((_, thrown) ->
                thrown == null ? "" : String.valueOf(ServiceException.of(thrown).getMessage()));
        return Waits.until(context.loop(), context.loop().millis() + WAIT_MILLIS, obstacle)
                .thenApply(found -> found.orElse("the archive " + old.url() + " did not answer in time"))
                .thenCompose(why -> {
                    if (!why.isEmpty()
                            && old.writes()
                            && !abandons
                            && !old.url().equals(next.url())) {
                        throw refusal(why);
                    }
                    return remembering(abandons, !why.isEmpty())
                            .thenCompose(change)
                            .whenComplete((_, _) -> {
                                if (!why.isEmpty()) {
                                    markLater();
                                }
                            })
                            .thenCompose(isMade -> isMade && why.isEmpty() && old.writes()
                                    ? markAgain().thenApply(_ -> true)
                                    : completedFuture(isMade));
                });
    }

    /** A call that abandons, and has no present archive to leave, means the former ones. */
    private CompletableFuture<BackupSetting> remembering(boolean abandons, boolean awaitsMark) {
        if (abandons && old.url().equals(next.url()) && old.cluster() == next.cluster()) {
            List<CompletableFuture<BackupSetting.Former>> judged =
                    old.former().stream().map(this::abandonUnlessThere).toList();
            return Futures.all(judged)
                    .thenApply(_ -> next.withFormer(
                            judged.stream().map(CompletableFuture::join).toList()));
        }
        List<BackupSetting.Former> former = new ArrayList<>(old.former());
        if (old.hasArchive() && !old.url().equals(next.url())) {
            former.add(new BackupSetting.Former(old.url(), old.cluster(), awaitsMark, !abandons));
        }
        return completedFuture(next.withFormer(former));
    }

    /** The call may be the repeat of one that meant another archive. */
    private CompletableFuture<BackupSetting.Former> abandonUnlessThere(BackupSetting.Former one) {
        Archive archive = context.archives().open(one.url());
        // A restore's source may be another cluster's archive, which stays.
        CompletableFuture<Boolean> search = one.sources().isEmpty()
                ? archive.clusters().thenApply(folders -> folders.stream().anyMatch(one::mayHaveValuesIn))
                : archive.lineagesIn(one::mayHaveValuesIn)
                        .thenApply(found -> one.sources().stream().anyMatch(found::contains));
        CompletableFuture<Boolean> isThere = search.exceptionally(Futures.fallingBackTo(() -> false));
        return Waits.until(context.loop(), context.loop().millis() + WAIT_MILLIS, isThere)
                .thenApply(found -> found.orElse(false) ? one : one.with(one.awaitsMark(), false));
    }

    private ServiceException refusal(String why) {
        return new ServiceException(
                Failure.CONFLICT,
                why
                        + ". So it cannot be marked as left, and a restore from it would bring back keys that you revoke later."
                        + " Repair it, or add --abandon if it is lost. Should it return out of this cluster's reach, put an empty file at "
                        + ArchivePaths.closed(old.cluster()) + " there");
    }

    /** {@link StrayMarks} may have taken the mark back just before the change. */
    private CompletableFuture<?> markAgain() {
        return Waits.until(
                context.loop(),
                context.loop().millis() + SECOND_WAIT_MILLIS,
                markAfterChange().handle((_, thrown) -> {
                    if (thrown != null) {
                        markLater();
                    }
                    return true;
                }));
    }

    private void markLater() {
        context.loop().schedule(RETRY_MILLIS, () -> {
            BackupSetting now = context.catalog().setting();
            if (!now.url().equals(old.url()) || now.cluster() != old.cluster()) {
                Futures.whenDone(
                        markAfterChange(),
                        (_, failure) -> Optional.ofNullable(failure).ifPresent(_ -> markLater()));
            }
        });
    }

    /** The first mark may be that of a call that failed, so only this one tells {@link ForgottenCatalog} of a change. */
    CompletableFuture<Void> markAfterChange() {
        BackupSetting now = context.catalog().setting();
        boolean hasLeft = old.writes() && old.cluster() != now.cluster();
        return mark().thenCompose(_ -> hasLeft
                ? put(ArchivePaths.next(old.cluster()), new ByteWriter().add(now::writeTo))
                : completedFuture(null));
    }

    private CompletableFuture<Void> mark() {
        if (old.writes()) {
            return old.cluster() == next.cluster() ? completedFuture(null) : put(ArchivePaths.closed(old.cluster()));
        }
        return old.hasArchive() && !old.url().equals(next.url()) ? markForebears() : completedFuture(null);
    }

    /** A restored cluster has no folder there, but may revoke the keys of those that it came from. */
    private CompletableFuture<Void> markForebears() {
        return Registers.read(context.archives().open(old.url()))
                .thenCompose(registers -> Sweep.over(
                        forebears(registers, context.catalog()), cluster -> put(ArchivePaths.succeeded(cluster))));
    }

    static List<Long> forebears(Registers registers, BackupCatalog catalog) {
        Set<KeyHash> known = new HashSet<>(catalog.revoked());
        catalog.keys().forEach(key -> known.add(key.hash()));
        return registers.clustersWithAnyOf(known, catalog.tenants());
    }

    private CompletableFuture<Void> put(String mark) {
        return put(mark, new ByteWriter());
    }

    /** A create fails if it finds an earlier mark just as that is taken back. */
    private CompletableFuture<Void> put(String mark, ByteWriter content) {
        Archive archive = context.archives().open(old.url());
        return archive.create(mark, content)
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND
                        ? archive.create(mark, content)
                        : CompletableFuture.failedFuture(thrown))
                .thenAccept(_ -> {});
    }
}

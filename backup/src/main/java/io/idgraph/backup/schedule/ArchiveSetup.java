package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.schedule.BackupMessages.CheckArchive;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Carries out {@code backup set}, once the place has proved to be one that all nodes share. */
final class ArchiveSetup {
    private static final long USUAL_KEEP_MILLIS = Duration.ofDays(7).toMillis();
    private static final long CHECK_MILLIS = 1_500;

    private final BackupContext context;
    private final Calls calls;

    ArchiveSetup(BackupContext context, Calls calls) {
        this.context = context;
        this.calls = calls;
        calls.serve(Method.CHECK_ARCHIVE, (_, in) -> {
            var request = CheckArchive.read(in);
            return context.archives()
                    .open(request.url())
                    .get(ArchivePaths.claim(request.cluster()))
                    .handle((_, thrown) -> new ByteWriter()
                            .optionalString(
                                    thrown == null
                                            ? null
                                            : ServiceException.of(thrown).getMessage()));
        });
    }

    /** It begins again if a call for something else came first, or the cluster could go back to a folder that it claimed earlier. */
    CompletableFuture<BackupSetting> set(
            String url, OptionalLong keepMillis, boolean abandons, TimeLimit call, long deadline) {
        return context.directory().refresh(deadline).thenCompose(_ -> {
            BackupSetting old = context.catalog().setting();
            long keep =
                    keepMillis.orElse(old.hasArchive() && old.keepMillis() > 0 ? old.keepMillis() : USUAL_KEEP_MILLIS);
            Archive archive = context.archives().open(url);
            var claimed = requireNoOtherHistory(archive, old)
                    .thenCompose(_ -> requireAwaited(url, old))
                    .thenCompose(_ -> clusterAt(archive, old, abandons));
            return inTime(url, claimed, deadline).thenCompose(cluster -> {
                var setting = new BackupSetting(url, keep, cluster);
                return change(old, setting, abandons, call, deadline).thenCompose(isSet -> {
                    BackupSetting now = isSet ? setting : context.catalog().setting();
                    boolean isWanted = isSet
                            || (!now.equals(old) && now.writes() && now.url().equals(url) && now.keepMillis() == keep);
                    return isWanted ? completedFuture(now) : set(url, keepMillis, abandons, call, deadline);
                });
            });
        });
    }

    CompletableFuture<Void> turnOff(boolean abandons, TimeLimit call, long deadline) {
        return context.directory()
                .refresh(deadline)
                .thenCompose(_ -> change(context.catalog().setting(), BackupSetting.NONE, abandons, call, deadline))
                .thenCompose(isOff -> isOff ? completedFuture(null) : turnOff(abandons, call, deadline));
    }

    private CompletableFuture<Boolean> change(
            BackupSetting old, BackupSetting next, boolean abandons, TimeLimit call, long deadline) {
        BackupCatalog catalog = context.catalog();
        return inTime(next.url(), needsCensus(old, next), deadline)
                .thenCompose(needsCensus -> new Leaving(context, old, next).with(abandons, setting -> {
                    if (!setting.hasArchive()) {
                        return catalog.turnOff(old, setting, call, deadline);
                    }
                    return needsCensus
                            ? catalog.replaceWithCensus(old, setting, call, deadline)
                            : catalog.replace(old, setting, call, deadline);
                }));
    }

    /** The cluster has taken writes that such an archive lacks, and no recovery can join two histories exactly. */
    private CompletableFuture<Void> requireNoOtherHistory(Archive archive, BackupSetting old) {
        long era = context.catalog().wentOnAloneIn();
        if (era == 0 || wasRead(old, archive.url())) {
            return completedFuture(null);
        }
        List<TenantEntry> restored = context.catalog().tenants().stream()
                .filter(tenant -> context.directory().censuses().verdictOn(tenant.id()) != null)
                .toList();
        return Registers.read(archive).thenAccept(registers -> {
            if (registers.hasHistoryOfAny(restored) && !registers.hasFolderSince(era)) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        "the archive " + archive.url()
                                + " has another history of this cluster's tenants, and the cluster"
                                + " has gone on without it since its cold restore. Give it a new URL. To get that history"
                                + " instead, restore the copies again, and set this archive first");
            }
        });
    }

    /** A mistyped URL must not pass for the consent to do without the erasures since the copies. */
    private CompletableFuture<Void> requireAwaited(String url, BackupSetting old) {
        if (!context.catalog().awaitsSetting() || context.catalog().tenants().isEmpty()) {
            return completedFuture(null);
        }
        // Its folder would come after all that are there.
        return needsCensus(old, new BackupSetting(url, USUAL_KEEP_MILLIS, Long.MAX_VALUE))
                .thenAccept(isAwaited -> {
                    if (!isAwaited) {
                        throw new ServiceException(
                                Failure.CONFLICT,
                                "the archive " + url
                                        + " has nothing of this cluster from before its restore. Check the URL. If"
                                        + " there was no archive, run idgraph backup off first, and send the erasures since the copies again");
                    }
                });
    }

    private static boolean wasRead(BackupSetting old, String url) {
        return old.url().equals(url) && (old.wasWritten() || old.writes());
    }

    /** Whether the archive knows a cluster that has gone back, and is not the one that its census has read. */
    private CompletableFuture<Boolean> needsCensus(BackupSetting old, BackupSetting next) {
        BackupCatalog catalog = context.catalog();
        boolean isFirst = catalog.awaitsArchive();
        boolean hadArchive = catalog.ownClusters().stream().anyMatch(cluster -> cluster != old.cluster());
        if (!next.writes()
                || wasRead(old, next.url())
                || ((hadArchive || catalog.wentOnAloneIn() != 0) && !isFirst)
                || context.directory().lossSeconds() == 0) {
            return completedFuture(false);
        }
        return Registers.read(context.archives().open(next.url())).thenApply(registers -> {
            List<Long> withTenants = registers.clustersWithAnyOf(Set.of(), catalog.tenants());
            List<Long> kin = Leaving.forebears(registers, catalog);
            if (!kin.isEmpty()
                    && kin.stream().allMatch(folder -> beganSinceRestore(registers.coldErasOf(folder), isFirst))) {
                return false;
            }
            if (isFirst) {
                return !kin.isEmpty()
                        || !OwnFolders.deletedAmong(registers, next.cluster(), catalog.tenants())
                                .isEmpty();
            }
            // A drill has the keys too, and a folder that this cluster wrote since its restore has been marked as left.
            return !withTenants.isEmpty() && !registers.wasLeft(withTenants.getLast());
        });
    }

    /** Such a folder has nothing that the restore lost. Only clocks order two restores of one backup, so the first look ignores that. */
    private boolean beganSinceRestore(List<Long> folders, boolean isFirst) {
        List<Long> own = context.directory().censuses().coldEras();
        long last = own.isEmpty() ? 0 : own.getLast();
        return folders.stream().anyMatch(era -> era == last || (!isFirst && era > last));
    }

    private <T> CompletableFuture<T> inTime(String url, CompletableFuture<T> answer, long deadline) {
        return Waits.until(context.loop(), deadline, answer)
                .thenApply(found -> found.orElseThrow(() ->
                        new ServiceException(Failure.UNAVAILABLE, "the archive " + url + " did not answer in time")));
    }

    /** The cluster keeps its ID only where it has been writing all along. A refusal is final, so clients show it at once. */
    private CompletableFuture<Long> clusterAt(Archive archive, BackupSetting old, boolean abandons) {
        boolean isSame = old.writes() && old.url().equals(archive.url());
        return (isSame ? archive.has(ArchivePaths.claim(old.cluster())) : completedFuture(false))
                .thenCompose(goesOn -> {
                    if (goesOn) {
                        return completedFuture(old.cluster());
                    }
                    return isSame && !abandons
                            ? requireMounted(archive).thenCompose(_ -> claimForAll(archive))
                            : claimForAll(archive);
                })
                .exceptionally(thrown -> {
                    throw new ServiceException(
                            Failure.CONFLICT, ServiceException.of(thrown).getMessage());
                });
    }

    private static CompletableFuture<Void> requireMounted(Archive archive) {
        return archive.isBare().thenAccept(isBare -> {
            if (isBare) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        "the archive " + archive.url() + " is empty, as when its directory is not mounted."
                                + " Mount it, or add --abandon if it is lost");
            }
        });
    }

    private CompletableFuture<Long> claimForAll(Archive archive) {
        return archive.claim(context.loop().random()).thenCompose(cluster -> {
            List<String> nodes = context.catalog().nodes();
            return Sweep.over(nodes, nodes.size(), node -> requireSeenBy(node, archive.url(), cluster))
                    .whenComplete((_, thrown) -> {
                        if (thrown != null) {
                            Futures.detach(archive.delete(ArchivePaths.claim(cluster)));
                        }
                    })
                    .thenApply(_ -> cluster);
        });
    }

    /** A node that is silent now lists a problem later, if its writes fail. */
    private CompletableFuture<?> requireSeenBy(String node, String url, long cluster) {
        return calls.call(node, Method.CHECK_ARCHIVE, new CheckArchive(url, cluster).encode(), CHECK_MILLIS)
                .handle((reply, thrown) -> {
                    String failure = thrown == null ? reply.optional(ByteReader::string) : null;
                    if (failure != null) {
                        throw new ServiceException(
                                Failure.CONFLICT,
                                "all nodes must share the archive, but " + node + " cannot read what "
                                        + calls.localNode() + " wrote: " + failure);
                    }
                    return node;
                });
    }
}

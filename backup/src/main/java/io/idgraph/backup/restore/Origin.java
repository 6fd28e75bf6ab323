package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.backup.snapshot.SnapshotSearch;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.graph.policy.Edition;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Where in an archive a tenant is restored from.
 *
 * @param latest has the keys, which do not go back with the position
 * @param hasLog false for a lone snapshot
 * @param eraOnRecord the highest that its snapshots show
 * @param oldest the position of its oldest snapshot
 * @param furthest the position of its newest snapshot
 * @param doubts why it may not be the tenant as it last was
 * @param bars the folders of the removals that count for it
 */
record Origin(
        Search search,
        Base base,
        Registers.Source latest,
        boolean hasLog,
        long eraOnRecord,
        long oldest,
        long furthest,
        List<String> doubts,
        List<ArchivedBars> bars) {
    /**
     * Looks for one tenant. If that was itself restored, it may have a snapshot only under its forebear.
     *
     * @param sources of one name, the latest first
     */
    record Search(Archive archive, Patience patience, Registers registers, List<Registers.Source> sources) {
        /** The newest that is sound. */
        CompletableFuture<Origin> newest() {
            return atMost(RestoreRequest.END, true, Edition.CURRENT);
        }

        /** @param edition a snapshot of a later one is passed over like damage */
        CompletableFuture<Origin> atMost(long position, boolean passesDamage, Edition edition) {
            Registers.Source latest = sources.getFirst();
            List<Registers.Source> line = sources.stream()
                    .filter(source ->
                            latest.lineage().descendsFrom(source.lineage().id()))
                    .toList();
            List<TenantFolder> folders =
                    line.stream().map(Registers.Source::folder).toList();
            return (passesDamage
                            ? SnapshotSearch.loadableAmong(
                                    archive, patience, registers::historiesOf, folders, position, edition)
                            : SnapshotSearch.newestAmong(archive, patience, registers::historiesOf, folders, position))
                    .thenApply(found -> {
                        Base base = Optional.ofNullable(found.snapshot())
                                .map(Base::of)
                                .or(() -> Base.atBirthOf(found.furthest() == 0 ? latest : line.getLast())
                                        .filter(_ -> found.damage().isEmpty()))
                                .orElseThrow(() -> noSnapshot(found));
                        int passedOver = folders.indexOf(base.folder());
                        return new Origin(
                                this,
                                base,
                                latest,
                                !line.get(passedOver).isLone(),
                                Math.max(base.era(), CounterJump.eraOf(found.furthest())),
                                found.oldest(),
                                found.furthest(),
                                doubtsAbout(folders.subList(0, passedOver), registers, latest),
                                registers.barsFor(archive, latest.cluster(), latest.name(), latest.lineage()));
                    });
        }
    }

    /** Whether the archive shows nothing of the tenant past this run, neither behind a gap nor in a later folder. */
    boolean endsWith(ArchivedRun run) {
        return run.end() >= Math.max(furthest, run.highest()) && lastCluster() == base.cluster();
    }

    /** The last in which the tenant went on, even if an earlier one was asked for. */
    long lastCluster() {
        return bars.stream()
                .filter(folder -> search.registers().lists(new TenantFolder(folder.cluster(), folder.lineage())))
                .mapToLong(ArchivedBars::cluster)
                .reduce(latest.cluster(), Math::max);
    }

    /** Loads the log that follows the base, for as long as the work takes. */
    <T> CompletableFuture<T> withOwnLog(RestoreJob.Tools tools, Function<ArchivedRun, CompletableFuture<T>> work) {
        return ArchivedLog.load(
                        tools.context().loop(),
                        tools.scratch(),
                        search.archive(),
                        base.cluster(),
                        search.registers().historiesOf(base.cluster()),
                        List.of(base.start()))
                .thenCompose(
                        log -> log.runOf(base.lineage().id()).thenCompose(work).whenComplete((_, _) -> log.close()));
    }

    static ServiceException noSnapshotBefore(long oldest) {
        return new ServiceException(
                Failure.NOT_FOUND,
                oldest == 0
                        ? "the archive has no finished snapshot of it"
                        : "the archive does not reach back that far; its oldest snapshot is at position " + oldest);
    }

    private static List<String> doubtsAbout(
            List<TenantFolder> passedOver, Registers registers, Registers.Source latest) {
        return Stream.concat(
                        passedOver.stream()
                                .limit(1)
                                .map(folder -> "it went on in the later folder " + ArchivePaths.number(folder.cluster())
                                        + ", which has no snapshot to start from"),
                        registers.unregisteredAfter(latest.cluster()).stream()
                                .map(cluster -> "it may have gone on in the later folder "
                                        + ArchivePaths.number(cluster) + ", which has no register"))
                .toList();
    }

    private static ServiceException noSnapshot(SnapshotSearch.Found found) {
        if (!found.damage().isEmpty()) {
            return new ServiceException(Failure.CONFLICT, found.damage().getFirst());
        }
        return noSnapshotBefore(found.oldest());
    }
}

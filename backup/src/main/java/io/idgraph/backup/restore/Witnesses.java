package io.idgraph.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.replay.Replay;
import io.idgraph.backup.replay.Witness;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.state.SweepHistory;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds the {@link Witness witnesses} for one tenant's restore. */
record Witnesses(RestoreJob.Tools tools, Patience patience, Origin origin) {
    /** None if it is set aside or lost. */
    CompletableFuture<Optional<Witness>> live(TenantEntry tenant) {
        return patience.with(() -> tools.service().get().describe(tenant))
                .thenApply(info -> Optional.of(new Witness(
                        tenant.lineage().id() == origin.base().lineage().id() ? tenant.id() : StandIns.NO_TENANT,
                        info.horizons(),
                        info.policy(),
                        0)))
                .exceptionallyCompose(
                        thrown -> switch (ServiceException.of(thrown).failure()) {
                            case SET_ASIDE, UNKNOWN_TENANT, GONE -> completedFuture(Optional.empty());
                            default -> CompletableFuture.failedFuture(thrown);
                        });
    }

    /**
     * The tenant as the archive last had it, unless no horizon follows the position. It is built as a stand-in, which the
     * caller must give up. One that has no withdrawn horizon, and so will not be read, is given up at once.
     */
    CompletableFuture<Optional<Witness>> archived(long position, long era, Function<Origin, StandInBuild> builds) {
        boolean[] hasHorizon = {false};
        return Sweep.over(
                        origin.bars(),
                        1,
                        folder -> patience.with(() -> folder.forEachLeft(position, bars -> {
                            hasHorizon[0] |= !bars.horizons().isEmpty();
                            return completedFuture(null);
                        })))
                .thenCompose(_ -> hasHorizon[0] ? last() : completedFuture(Optional.<Origin>empty()))
                .thenCompose(last -> last.isEmpty()
                        ? completedFuture(Optional.empty())
                        : build(last.get(), builds.apply(last.get()), era).thenApply(Optional::of));
    }

    private CompletableFuture<Optional<Origin>> last() {
        Origin.Search search = origin.search();
        List<Registers.Source> sources = search
                .registers()
                .named(origin.latest().name())
                .stream()
                .filter(source -> origin.bars()
                        .contains(new ArchivedBars(
                                search.archive(),
                                source.cluster(),
                                source.lineage().id())))
                .toList();
        CompletableFuture<Origin> newest =
                new Origin.Search(search.archive(), patience, search.registers(), sources).newest();
        return Archive.flawIn(newest).thenApply(flaw -> flaw.isEmpty() ? Optional.of(newest.join()) : Optional.empty());
    }

    private CompletableFuture<Witness> build(Origin last, StandInBuild build, long era) {
        var replay = new Replay(tools.context().loop(), tools.context().groups());
        return last.withOwnLog(
                        tools,
                        run -> build.run(
                                run,
                                RestoreRequest.END,
                                made -> replay.finish(made, era, LaterBars.NONE, Objects::requireNonNull)
                                        .thenCompose(end -> replay.barsOf(made, 0, Keys.END)
                                                .thenApply(page -> new Witness(
                                                        made.id(),
                                                        page.bars().horizons(),
                                                        end.policy(),
                                                        page.bars()
                                                                .sweeps()
                                                                .map(SweepHistory::policyAt)
                                                                .orElse(0L))))))
                .thenApply(witness -> {
                    if (last.base().lineage().id() != origin.base().lineage().id()) {
                        build.giveUp();
                        return witness.asRelative();
                    }
                    if (witness.withdrawnAt(tools.context().directory().roughMillis())
                            .isEmpty()) {
                        build.giveUp();
                    }
                    return witness;
                });
    }
}

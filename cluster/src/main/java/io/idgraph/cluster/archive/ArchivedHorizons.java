package io.idgraph.cluster.archive;

import io.idgraph.graph.state.Horizons;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The highest horizons that one tenant has had, which a restore applies whatever position it goes to. A writer adds
 * an object that covers all that it has read, and then deletes those, so two writers lose nothing.
 */
public record ArchivedHorizons(Archive archive, long cluster, long lineage) {
    private static final int FORMAT = 1;
    private static final int LISTINGS_MAX = 5;

    private record Found(List<String> names, Horizons horizons) {}

    public CompletableFuture<Horizons> fetch() {
        return read(LISTINGS_MAX).thenApply(Found::horizons);
    }

    public CompletableFuture<Void> save(Horizons horizons, RandomGenerator random) {
        return read(LISTINGS_MAX).thenCompose(found -> {
            Horizons highest = found.horizons().raisedTo(horizons);
            if (highest.equals(found.horizons())) {
                return CompletableFuture.completedFuture(null);
            }
            String name = Layout.horizons(cluster, lineage) + Layout.number(random.nextLong());
            return archive.put(name, new ByteWriter().u8(FORMAT).add(highest::writeTo))
                    .thenCompose(_ -> Sweep.over(found.names(), archive::delete));
        });
    }

    private CompletableFuture<Found> read(int listingsLeft) {
        String folder = Layout.horizons(cluster, lineage);
        return archive.list(folder)
                .thenCompose(children -> {
                    List<String> names = Layout.numbersAmong(children).stream()
                            .map(number -> folder + Layout.number(number))
                            .toList();
                    List<Horizons> all = new ArrayList<>();
                    return Sweep.over(
                                    names,
                                    name -> archive.get(name).thenAccept(in -> {
                                        in.requireVersion("the archive's horizons", FORMAT);
                                        all.add(Horizons.read(in));
                                    }))
                            .thenApply(_ -> new Found(names, all.stream().reduce(Horizons.NONE, Horizons::raisedTo)));
                })
                // A running cluster may have replaced one since the listing.
                .exceptionallyCompose(
                        thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND && listingsLeft > 1
                                ? read(listingsLeft - 1)
                                : CompletableFuture.failedFuture(thrown));
    }
}

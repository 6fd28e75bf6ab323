package io.idgraph.cluster.epoch;

import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.graph.result.Outcomes;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An epoch from when its slices are asked until it has run. */
interface Draft {
    /** The slices answer with at least this epoch. */
    long afterEpoch();

    /** Completes once it can be proposed, with false if there is nothing to propose. */
    CompletableFuture<Boolean> ready();

    /** The keys of the profiles in its read set. */
    CompletableFuture<LongSet> profilesRead();

    int events();

    /** Those that it holds so far. */
    List<RequestPart> requests();

    /** The last two are as in {@code Overlap}. */
    Command command(EpochHeader header, int missed, long neededAfter);

    void answer(CompletableFuture<List<Outcomes>> committed);

    /** For one that will not be proposed. Its writes get another try. */
    void giveUp();
}

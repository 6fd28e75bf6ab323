package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.Overlap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A draft of writes from the home's own queue. The result is empty if it would be too large. */
record HomeDraft(
        TenantRef tenant,
        WriteQueue queue,
        List<Write.Part> parts,
        long afterEpoch,
        CompletableFuture<Optional<EpochDraft>> result)
        implements Draft {

    @Override
    public CompletableFuture<Boolean> ready() {
        return result.thenApply(Optional::isPresent);
    }

    @Override
    public CompletableFuture<LongSet> profilesRead() {
        return result.thenApply(found ->
                EpochPlan.profilesRead(found.map(EpochDraft::plan).stream().toList()));
    }

    @Override
    public int events() {
        return parts.stream().mapToInt(part -> part.events().count()).sum();
    }

    @Override
    public List<RequestPart> requests() {
        return Write.requests(parts);
    }

    @Override
    public Command command(EpochHeader header, int missed, long neededAfter) {
        EpochDraft found = result.resultNow().orElseThrow();
        var overlap = new Overlap(missed, neededAfter, found.footprint());
        ByteWriter body = header.writeTo(new ByteWriter());
        body.reserve(found.plan().byteSize() + overlap.byteSize());
        return Command.of(
                        Command.Kind.EPOCH,
                        tenant,
                        body.add(found.plan()::writeTo).add(overlap::writeTo))
                .carrying(requests());
    }

    @Override
    public void answer(CompletableFuture<List<Outcomes>> committed) {
        Write.answer(parts, committed);
    }

    @Override
    public void giveUp() {
        queue.putBack(parts);
    }
}

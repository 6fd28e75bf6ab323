package io.idgraph.cluster.write;

import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.home.HomeMessages.ChangePolicy;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.home.TypeCounter;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Commands.AdoptAt;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.write.request.Receipts;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.replication.Counters;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds what callers send for one tenant to its home's log. */
public final class HomeWrites {
    private final Directory directory;
    private final Shards shards;
    private final Sequencers sequencers;

    public HomeWrites(Directory directory, Shards shards, Sequencers sequencers) {
        this.directory = directory;
        this.shards = shards;
        this.sequencers = sequencers;
    }

    public void serve(Calls calls) {
        calls.serve(Method.CHANGE_POLICY, (_, in, limit) -> changePolicy(in, limit));
        calls.serve(Method.COUNT_TYPES, (_, in) -> countTypes(in));
        calls.serve(Method.ADOPT_HOME, (_, in) -> adopt(in));
    }

    /** Puts one part of a call in its tenant's queue. */
    CompletableFuture<Outcomes> write(Shard shard, WriteCall call, int part, boolean fromPeer, TimeLimit limit) {
        // A part that waits must not keep the whole call in memory.
        EventBatch batch = call.parts() == 1
                ? call.events(part)
                : EventBatch.of(call.events(part).toBytes());
        return home(shard, call.tenant(part))
                .thenCompose(
                        tenant -> writeUnsaved(shard, tenant, call.id(), batch, call.spelling(part), fromPeer, limit));
    }

    /** An earlier copy may have saved some or all of the events. If one is still on its way, the log voids the later. */
    private CompletableFuture<Outcomes> writeUnsaved(
            Shard shard,
            TenantReplica tenant,
            RequestId id,
            EventBatch batch,
            String spelling,
            boolean fromPeer,
            TimeLimit limit) {
        Receipts receipts = tenant.ownership().require().receipts();
        int saved = receipts.savedEvents(id);
        if (saved == 0) {
            // Before the check, which costs too much to spend on a batch that will be refused.
            sequencers.of(shard, tenant).requireRoomFor(batch);
        }
        if (fromPeer) {
            // Once committed, a batch that the rules cannot run would stop every replica, and again at each start.
            batch.check();
        }
        var request = new RequestPart(id, 0, batch.count());
        if (saved == 0) {
            return sequencers
                    .quotas()
                    .admit(
                            tenant,
                            batch,
                            sequencers.of(shard, tenant)::bytesInFlight,
                            limit,
                            named -> sequencers.of(shard, tenant).lookUp(named),
                            () -> sequencers.of(shard, tenant).write(batch, request, spelling, limit));
        }
        Outcomes earlier = receipts.outcomes(id);
        if (earlier == null) {
            throw new ServiceException(Failure.CONFLICT, "the events may be saved, but their results were lost");
        }
        if (saved >= batch.count()) {
            return CompletableFuture.completedFuture(earlier);
        }
        return sequencers
                .of(shard, tenant)
                .write(batch.slice(saved, batch.count()), request.slice(saved, batch.count()), spelling, limit)
                .thenApply(rest -> Outcomes.concat(List.of(earlier, rest)));
    }

    /** Only the shard that the control group names may create the tenant; a successor must wait to adopt it. */
    private CompletableFuture<ByteWriter> changePolicy(ByteReader in, TimeLimit limit) {
        var address = Address.read(in);
        Shard shard = shards.leader(address.shard());
        var request = ChangePolicy.read(in);
        var ref = new TenantRef(address.tenant(), request.seed());
        RequestId id = request.id();
        boolean isNew = request.mayCreate() && withHomeHere(shard, ref.id()) == null;
        var body = isNew ? request.body().under(Editions.at(shards.settledLevelOf(shard))) : request.body();
        var command = body.commandFor(ref).carrying(List.of(new RequestPart(id, 0, 1)));
        if (isNew && shard.tenantInAnyState(ref.id()) == null) {
            sequencers.requireRoomForTenant(shard, ref.id());
        }
        CompletableFuture<?> saved = isNew
                ? shard.propose(command)
                : home(shard, ref.id()).thenCompose(tenant -> commitUnlessSaved(shard, tenant, id, command, limit));
        return saved.thenApply(_ -> new ByteWriter()).exceptionallyCompose(thrown -> {
            var error = ServiceException.of(thrown);
            return error.failure() == Failure.SUPERSEDED && !Feature.SUPERSEDED_POLICIES.isOnAt(shard.level())
                    ? ServiceException.failed(Failure.UNAVAILABLE, error.getMessage())
                    : CompletableFuture.failedFuture(thrown);
        });
    }

    private CompletableFuture<Void> commitUnlessSaved(
            Shard shard, TenantReplica tenant, RequestId id, Command command, TimeLimit limit) {
        if (tenant.ownership().require().receipts().savedEvents(id) > 0) {
            return CompletableFuture.completedFuture(null);
        }
        return sequencers.of(shard, tenant).changePolicy(command, limit).thenAccept(_ -> {});
    }

    private CompletableFuture<ByteWriter> countTypes(ByteReader in) {
        var address = Address.read(in);
        Shard shard = shards.leader(address.shard());
        var question = new TypeCounter.Question(Set.copyOf(in.list(ByteReader::string)), !in.hasMore() || in.bool());
        return shard.latest(address.tenant())
                .thenCompose(
                        tenant -> sequencers.of(shard, tenant).typeCounter().ask(question))
                .thenApply(found -> new ByteWriter()
                        .optional(found.orElse(null), (counts, out) -> out.list(counts, TypeCount::writeTo)));
    }

    private CompletableFuture<ByteWriter> adopt(ByteReader in) {
        Shard shard = shards.leader(in.smallVarint());
        var tenant = TenantRef.read(in);
        var arrival = new AdoptAt(Counters.secondsSince2025(directory.roughMillis()), Chunk.read(in));
        return shard.propose(arrival.commandFor(tenant)).thenApply(_ -> new ByteWriter());
    }

    private static @Nullable TenantReplica withHomeHere(Shard shard, int tenantId) {
        TenantReplica tenant = shard.tenant(tenantId);
        return tenant != null && tenant.ownership().active() != null ? tenant : null;
    }

    /** Saying that the home is not here takes a leadership check; using it does not. */
    private static CompletableFuture<TenantReplica> home(Shard shard, int tenantId) {
        TenantReplica here = withHomeHere(shard, tenantId);
        return here != null ? CompletableFuture.completedFuture(here) : shard.latest(tenantId);
    }
}

package io.idgraph.cluster.slice;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner.Answer;
import io.idgraph.cluster.slice.InquiryRunner.Asker;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.epoch.EpochResponder;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.query.ReadResponder;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Both ends of the questions that readers and epoch planners put to slices and homes. */
public final class SliceQuestions {
    private final Shards shards;
    private final GroupCalls groups;
    private final int localQuestionBytes;

    public SliceQuestions(Shards shards, Calls calls, GroupCalls groups, int localQuestionBytes) {
        this.shards = shards;
        this.groups = groups;
        this.localQuestionBytes = localQuestionBytes;
        calls.serve(Method.ASK_SLICE, (_, in) -> answerForSlice(in));
        calls.serve(Method.ASK_HOME, (_, in) -> answerForHome(in));
        calls.serve(Method.PLAN_EPOCH, (_, in) -> answerPlanner(in));
    }

    /** For a tenant whose only slice is on its home, and is here. */
    public static Asker inPlace(TenantReplica tenant, HomeReplica home) {
        return (shard, question) -> CompletableFuture.completedFuture(
                shard == Placement.HOME ? read(home, question) : read(tenant.slice(), question));
    }

    /** Any replica will do: each waits until it has what the view says it must. */
    public Asker forReader(Address home, View view, long deadline) {
        return (shard, question) -> {
            boolean toHome = shard == Placement.HOME;
            Address to = toHome ? home : new Address(shard, home.tenant());
            ByteWriter request = toHome
                    ? to.request().varint(view.position())
                    : to.request().varint(view.epochOf(shard)).varint(view.epoch());
            return groups.toAnyReplica(
                            to.shard(), toHome ? Method.ASK_HOME : Method.ASK_SLICE, request.blob(question), deadline)
                    .thenApply(Answer::read);
        };
    }

    /**
     * Asks leaders, since they are the first to apply the epoch before, unless the question costs less to answer here
     * than to send.
     */
    public Asker forPlanner(int tenant, View view, long deadline) {
        return (shard, question) -> {
            var address = new Address(shard, tenant);
            TenantReplica here = question.length <= localQuestionBytes ? idleHere(address) : null;
            if (here != null && here.slice().has(view.epochOf(shard))) {
                return CompletableFuture.completedFuture(plan(here.slice(), question));
            }
            var request = address.request().varint(view.epochOf(shard)).blob(question);
            return groups.toLeader(shard, Method.PLAN_EPOCH, request, deadline).thenApply(Answer::read);
        };
    }

    /** The slice, once it is at exactly this epoch. It can be further only if the caller no longer leads the home. */
    public CompletableFuture<TenantReplica> sliceAtExactly(Address address, long epoch) {
        return sliceHaving(address, epoch).thenApply(tenant -> {
            if (tenant.slice().epoch() != epoch) {
                throw new ServiceException(Failure.OVERTAKEN, "the slice has a later epoch");
            }
            return tenant;
        });
    }

    private @Nullable TenantReplica idleHere(Address address) {
        Shard shard = shards.replicaIfAny(address.shard());
        TenantReplica tenant = shard == null ? null : shard.tenant(address.tenant());
        return tenant == null || tenant.hasWork() ? null : tenant;
    }

    private CompletableFuture<ByteWriter> answerPlanner(ByteReader in) {
        return sliceHaving(Address.read(in), in.varint())
                .thenApply(tenant -> plan(tenant.slice(), in.blob()).encode());
    }

    private CompletableFuture<ByteWriter> answerForSlice(ByteReader in) {
        return sliceHaving(Address.read(in), in.varint()).thenApply(tenant -> {
            if (!tenant.slice().holdsAllItHadAt(in.varint())) {
                throw new ServiceException(Failure.OVERTAKEN, "a range has moved");
            }
            return read(tenant.slice(), in.blob()).encode();
        });
    }

    private CompletableFuture<ByteWriter> answerForHome(ByteReader in) {
        var address = Address.read(in);
        Shard shard = shards.replica(address.shard());
        return shard.group()
                .hurryFor(shard.requireTenant(address.tenant()).homeAtLeast(in.varint()))
                .thenApply(home -> read(home, in.blob()).encode());
    }

    private CompletableFuture<TenantReplica> sliceHaving(Address address, long epoch) {
        Shard shard = shards.replica(address.shard());
        TenantReplica tenant = shard.requireTenant(address.tenant());
        return shard.group().hurryFor(tenant.untilSliceHas(epoch)).thenApply(_ -> tenant);
    }

    private static Answer read(SliceReplica slice, byte[] question) {
        return new Answer(slice.position(), ReadResponder.answer(slice.records(), question));
    }

    private static Answer read(HomeReplica home, byte[] question) {
        return new Answer(home.rules().position(), ReadResponder.answer(home.rules(), question));
    }

    private static Answer plan(SliceReplica slice, byte[] question) {
        return new Answer(slice.position(), EpochResponder.answer(slice.records(), question));
    }
}

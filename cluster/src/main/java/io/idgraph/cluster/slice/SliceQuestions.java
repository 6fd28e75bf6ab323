package io.idgraph.cluster.slice;

import io.idgraph.cluster.admission.ReadMeter;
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
import io.idgraph.graph.query.AnswerTooLargeException;
import io.idgraph.graph.query.ReadResponder;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Both ends of the questions that readers and epoch planners put to slices and homes. */
public final class SliceQuestions {
    private static final int LOCAL_QUESTIONS_PER_TASK = 16;

    private final Shards shards;
    private final GroupCalls groups;
    private final ReadMeter meter;
    private final DraftSources sources;
    private final int localQuestionBytes;

    public SliceQuestions(
            Shards shards,
            Calls calls,
            GroupCalls groups,
            DraftSources sources,
            ReadMeter meter,
            int localQuestionBytes) {
        this.sources = sources;
        this.meter = meter;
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

    /** Runs a read that can be long within its tenant's share. */
    public ByteWriter metered(int tenant, boolean canBeLong, Supplier<ByteWriter> read) {
        return canBeLong ? meter.run(tenant, read) : read.get();
    }

    /** Any replica will do that has what the read's starting point needs, and the one on this node is asked in place. */
    public Asker forReader(Address home, ReadPoint point, boolean canBeLong, long deadline) {
        View view = point.view();
        boolean isShort = !canBeLong && !point.waits();
        return (shard, question) -> {
            if (shard == Placement.HOME) {
                ByteWriter request = home.request()
                        .varint(point.position())
                        .bool(point.waits())
                        .bool(canBeLong);
                return groups.toAnyReplica(home.shard(), Method.ASK_HOME, request.blob(question), isShort, deadline)
                        .thenApply(Answer::read);
            }
            var address = new Address(shard, home.tenant());
            var need = new Need(view.epochOf(shard), view.epoch(), point.slicePositionMin());
            TenantReplica here = !canBeLong && question.length <= localQuestionBytes ? idleHere(address) : null;
            if (here != null && need.isMetBy(here.slice())) {
                return CompletableFuture.completedFuture(read(here.slice(), question));
            }
            ByteWriter request =
                    need.writeTo(address.request()).bool(point.waits()).bool(canBeLong);
            return groups.toAnyReplica(shard, Method.ASK_SLICE, request.blob(question), isShort, deadline)
                    .thenApply(Answer::read);
        };
    }

    /** Asks other loops, unless the question costs less to answer here than to send. */
    public Asker forPlanner(int tenant, View view, long deadline) {
        return forPlanner(tenant, view, deadline, localQuestionBytes);
    }

    /** The same for a node whose loop is not what limits the tenant. It answers larger questions too, each as a task. */
    public Asker forPlannerWithTime(int tenant, View view, long deadline, Executor loop) {
        long bytesMax = (long) LOCAL_QUESTIONS_PER_TASK * localQuestionBytes;
        Asker asker = forPlanner(tenant, view, deadline, bytesMax);
        return (shard, question) -> question.length > localQuestionBytes && shards.replicaIfAny(shard) != null
                ? CompletableFuture.completedFuture(question).thenComposeAsync(_ -> asker.ask(shard, question), loop)
                : asker.ask(shard, question);
    }

    private Asker forPlanner(int tenant, View view, long deadline, long localBytesMax) {
        return (shard, question) -> {
            var address = new Address(shard, tenant);
            TenantReplica here = question.length <= localBytesMax ? idleHere(address) : null;
            if (here != null && here.slice().has(view.epochOf(shard))) {
                return CompletableFuture.completedFuture(plan(here.slice(), question));
            }
            var request = address.request().varint(view.epochOf(shard)).blob(question);
            return (isWholeHere(address) ? sources.askHere(request, deadline) : sources.ask(shard, request, deadline))
                    .thenApply(Answer::read);
        };
    }

    /** Such a slice changes without epochs, so only the replica that gave the view is sure to have all of it. */
    private boolean isWholeHere(Address address) {
        Shard shard = shards.replicaIfAny(address.shard());
        TenantReplica tenant = shard == null ? null : shard.tenantInAnyState(address.tenant());
        HomeReplica home = tenant == null ? null : tenant.ownership().active();
        return home != null && home.isWhole();
    }

    /**
     * The slice, once it is at exactly this epoch. It can be further only if the caller no longer leads the home. A tenant
     * that has become whole here goes on without epochs, so the position counts too.
     */
    public CompletableFuture<TenantReplica> sliceAtExactly(Address address, long epoch, long position) {
        return sliceHaving(address, epoch).thenApply(tenant -> {
            if (tenant.slice().epoch() != epoch || tenant.slice().position() > position) {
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
        var address = Address.read(in);
        Shard shard = shards.replica(address.shard());
        TenantReplica tenant = shard.requireEvenIfUnfinished(address.tenant());
        long epoch = in.varint();
        if (!tenant.sliceHas(epoch) && !tenant.hasWork() && !shard.leads()) {
            // It may hear of the write set only at the next tick, and hurrying that costs more than asking another.
            throw ServiceException.tryOtherNode();
        }
        return shard.group()
                .hurryFor(tenant.untilSliceHas(epoch))
                .thenApply(_ -> plan(tenant.slice(), in.blob()).encode());
    }

    private CompletableFuture<ByteWriter> answerForSlice(ByteReader in) {
        var address = Address.read(in);
        var need = Need.read(in);
        boolean waits = in.bool();
        boolean canBeLong = in.bool();
        return inTurn(address, canBeLong, () -> sliceHaving(address, waits ? need.sliceEpoch() : 0), tenant -> {
            if (!need.isMetBy(tenant.slice())) {
                shards.replica(address.shard()).group().hurry();
                throw new ServiceException(Failure.OVERTAKEN, "the slice is behind, or a range has moved");
            }
            return read(tenant.slice(), in.blob()).encode();
        });
    }

    private CompletableFuture<ByteWriter> answerForHome(ByteReader in) {
        var address = Address.read(in);
        long position = in.varint();
        boolean waits = in.bool();
        boolean canBeLong = in.bool();
        return inTurn(
                address,
                canBeLong,
                () -> homeReaching(address, position, waits),
                home -> read(home, in.blob()).encode());
    }

    private <S> CompletableFuture<ByteWriter> inTurn(
            Address address, boolean canBeLong, Supplier<CompletableFuture<S>> state, Function<S, ByteWriter> read) {
        return canBeLong
                ? meter.runInTurn(address.tenant(), state, read)
                : Futures.attempt(state).thenApply(read);
    }

    private CompletableFuture<HomeReplica> homeReaching(Address address, long position, boolean waits) {
        Shard shard = shards.replica(address.shard());
        TenantReplica tenant = shard.requireTenant(address.tenant());
        if (!waits && !tenant.ownership().hasReached(position)) {
            throw new ServiceException(Failure.OVERTAKEN, "the home is behind, or has moved");
        }
        return shard.group().hurryFor(tenant.homeAtLeast(position));
    }

    private CompletableFuture<TenantReplica> sliceHaving(Address address, long epoch) {
        Shard shard = shards.replica(address.shard());
        TenantReplica tenant = shard.requireTenant(address.tenant());
        return shard.group().hurryFor(tenant.untilSliceHas(epoch)).thenApply(_ -> tenant);
    }

    private static Answer read(SliceReplica slice, byte[] question) {
        return new Answer(slice.position(), unlessTooLarge(() -> ReadResponder.answer(slice.records(), question)));
    }

    private static Answer read(HomeReplica home, byte[] question) {
        return new Answer(home.rules().position(), unlessTooLarge(() -> ReadResponder.answer(home.rules(), question)));
    }

    private static byte[] unlessTooLarge(Supplier<byte[]> answer) {
        try {
            return answer.get();
        } catch (AnswerTooLargeException e) {
            throw new ServiceException(Failure.TOO_LARGE, String.valueOf(e.getMessage()));
        }
    }

    /** What a slice must have for a read: its own last epoch of a view, all its ranges in that view, and a position. */
    private record Need(long sliceEpoch, long viewEpoch, long position) {
        static Need read(ByteReader in) {
            return new Need(in.varint(), in.varint(), in.varint());
        }

        ByteWriter writeTo(ByteWriter out) {
            return out.varint(sliceEpoch).varint(viewEpoch).varint(position);
        }

        boolean isMetBy(SliceReplica slice) {
            return slice.has(sliceEpoch) && slice.epochs().holdsAllItHadAt(viewEpoch) && slice.position() >= position;
        }
    }

    private static Answer plan(SliceReplica slice, byte[] question) {
        return new Answer(slice.position(), EpochResponder.answer(slice.records(), question));
    }
}

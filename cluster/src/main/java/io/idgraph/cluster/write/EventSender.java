package io.idgraph.cluster.write;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.flow.Grant;
import io.idgraph.cluster.flow.ShardCredit;
import io.idgraph.cluster.route.Descriptions;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.write.request.MultiTenantBatch;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.RequestIds;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.cluster.write.request.WriteReply;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.UnknownOutcome;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Makes {@link WriteCall}s. Whatever an answer leaves open is sent again under the same ID, so the receipts
 * keep it from being saved twice. A part that has no {@link ShardCredit} is handed back unsent.
 */
public final class EventSender {
    private static final MultiTenantBatch.Fate[] FATES = MultiTenantBatch.Fate.values();

    /** Up to so many open parts of one answer go on alone, so that none waits for another. */
    private static final int PARTS_ALONE_MAX = 8;

    private final HomeRouter router;
    private final Descriptions descriptions;
    private final GroupCalls groups;
    private final RequestIds ids;
    private final ShardCredit credit;
    private long partsTogether;
    private long partsAlone;

    public EventSender(
            HomeRouter router, Descriptions descriptions, GroupCalls groups, RequestIds ids, ShardCredit credit) {
        this.credit = credit;
        this.router = router;
        this.descriptions = descriptions;
        this.groups = groups;
        this.ids = ids;
    }

    public void send(ShardWrite write, WriteCall.Terms terms, long deadline) {
        long patience = terms.mayLinger() ? ShardCredit.SHARED_PATIENCE_MILLIS : ShardCredit.OWN_PATIENCE_MILLIS;
        if (!credit.isShort(write.shard(), patience) || !handBackExcess(write, patience)) {
            sendWithCredit(write, terms, deadline);
            return;
        }
        int[] left = IntStream.range(0, write.parts())
                .filter(part -> !write.hasEnded(part))
                .toArray();
        if (left.length > 0) {
            sendWithCredit(carryOn(write, left, false), terms, deadline);
        }
        write.dropCall();
        write.answered();
    }

    /** Sends one queued part, which follows its tenant's home. */
    public CompletableFuture<Outcomes> sendAlone(
            TenantEntry tenant, String spelling, EventBatch batch, WriteCall.Terms terms, long deadline) {
        int shard = router.lastKnown(tenant).shard();
        int bytes = batch.byteSize();
        if (!ShardCredit.isUrgent(batch.hasLinks(), bytes)
                && !credit.admits(shard, tenant.id(), ShardCredit.OWN_PATIENCE_MILLIS)) {
            return CompletableFuture.failedFuture(noCredit());
        }
        ShardCredit.Loan loan = credit.lend(shard);
        loan.add(tenant.id(), bytes);
        return Futures.attempt(() ->
                        ids.open(id -> sendAlone(tenant, spelling, batch, terms, id, new UnknownOutcome(), deadline)))
                .whenComplete((_, thrown) -> loan.end(tenant.id(), bytes, thrown == null));
    }

    public long partsTogether() {
        return partsTogether;
    }

    public long partsAlone() {
        return partsAlone;
    }

    /** Returns whether there was any. */
    private boolean handBackExcess(ShardWrite write, long patienceMillis) {
        ServiceException refusal = null;
        for (int part = 0; part < write.parts(); part++) {
            if (!credit.admits(write.shard(), write.tenant(part).id(), patienceMillis) && !write.isUrgent(part)) {
                refusal = refusal == null ? noCredit() : refusal;
                write.failed(part, refusal);
            }
        }
        return refusal != null;
    }

    private static ServiceException noCredit() {
        return new ServiceException(
                Failure.OVERLOADED, "a shard of this tenant is behind, and takes fewer writes until it has caught up");
    }

    private void sendWithCredit(ShardWrite write, WriteCall.Terms terms, long deadline) {
        partsTogether += terms.mayLinger() ? write.parts() : 0;
        write.borrow(credit.lend(write.shard()));
        Futures.detach(ids.open(id -> {
            new ShardCall(write, id, new UnknownOutcome(), deadline, terms.unawaitedMillis()).send(terms);
            return write.done();
        }));
    }

    /** A new write of these parts, which end as its own do. */
    private static ShardWrite carryOn(ShardWrite write, int[] parts, boolean allQueued) {
        List<EventBatch> batches = Arrays.stream(parts).mapToObj(write::events).toList();
        var rest = new ShardWrite(write.shard(), parts.length, EventBatch.byteSize(batches));
        List<CompletableFuture<Outcomes>> results = new ArrayList<>();
        for (int i = 0; i < parts.length; i++) {
            if (allQueued || write.isQueued(parts[i])) {
                rest.addQueued(write.tenant(parts[i]), write.spelling(parts[i]), batches.get(i));
            } else {
                rest.add(write.tenant(parts[i]), write.spelling(parts[i]), batches.get(i));
            }
            results.add(new CompletableFuture<>());
            write.endWith(parts[i], results.getLast());
        }
        rest.onPartEnd(part -> rest.complete(part, results.get(part)));
        return rest;
    }

    private CompletableFuture<Outcomes> sendAlone(
            TenantEntry tenant,
            String spelling,
            EventBatch batch,
            WriteCall.Terms terms,
            RequestId id,
            UnknownOutcome doubt,
            long deadline) {
        partsAlone++;
        IntFunction<ByteWriter> callTo = shard -> {
            var call = new WriteCall.Writer(shard, 1, batch.byteSize());
            int start = call.addPart(tenant.id(), spelling, true, batch.byteSize());
            batch.copyTo(call.array(), start);
            return call.finish(id, terms);
        };
        return router.toLeader(tenant, Method.WRITE_EVENTS, callTo, doubt, deadline)
                .thenApply(reply -> {
                    ServiceException error = WriteReply.readFailure(reply);
                    if (error != null) {
                        throw error;
                    }
                    Outcomes outcomes = Outcomes.read(reply);
                    credit.granted(router.lastKnown(tenant).shard(), Grant.read(reply));
                    return outcomes;
                })
                .exceptionallyCompose(thrown -> failure(tenant, ServiceException.of(thrown), deadline));
    }

    private CompletableFuture<Outcomes> failure(TenantEntry tenant, ServiceException error, long deadline) {
        if (error.failure() == Failure.CONFLICT) {
            descriptions.doubtSpelling(tenant);
        }
        return router.tellingEnded(tenant, CompletableFuture.failedFuture(forClient(error)), deadline);
    }

    /** After a conflict only a new request can help: it is normalised with a new spelling, and gets its own outcomes. */
    private static ServiceException forClient(ServiceException error) {
        return error.failure() == Failure.CONFLICT
                ? new ServiceException(Failure.UNAVAILABLE, error.getMessage())
                : error;
    }

    /** One write's way to its shard. */
    private final class ShardCall {
        private final ShardWrite write;
        private final RequestId id;
        private final long deadline;
        private final long unawaitedMillis;
        private final UnknownOutcome doubt;
        private final BitSet endsAlone = new BitSet(0);

        // The parts that the last answer has left open, by whether they may have run.
        private final BitSet openInDoubt = new BitSet(0);
        private final BitSet openUntouched = new BitSet(0);

        ShardCall(ShardWrite write, RequestId id, UnknownOutcome doubt, long deadline, long unawaitedMillis) {
            this.unawaitedMillis = unawaitedMillis;
            this.doubt = doubt;
            this.write = write;
            this.id = id;
            this.deadline = deadline;
        }

        void send(WriteCall.Terms terms) {
            ByteWriter request = write.call().finish(id, terms);
            var answer = groups.toLeader(write.shard(), Method.WRITE_EVENTS, request, doubt, deadline);
            Futures.whenDone(answer.thenApply(reply -> settle(reply, terms)), (isSettled, error) -> {
                if (error != null) {
                    callFailed(error);
                }
                sendAgain(openInDoubt, true, terms);
                sendAgain(openUntouched, false, terms);
                if (error == null && !isSettled) {
                    send(new WriteCall.Terms(0, false, true, unawaitedMillis));
                } else {
                    write.dropCall();
                }
                write.answered();
            });
        }

        private void callFailed(ServiceException error) {
            if (write.parts() == 1 && write.isQueued(0) && error.failure() != Failure.UNAVAILABLE) {
                sendAloneOrFail(0, error, doubt.mayHaveRun());
            } else {
                failOpenParts(error, true);
            }
        }

        /** Returns false if the mixed batch must be sent again. */
        private boolean settle(ByteReader reply, WriteCall.Terms terms) {
            boolean wasInDoubt = doubt.mayHaveRun();
            boolean isSettled = !write.hasSharedParts() || settleShared(reply, wasInDoubt);
            for (int part = 0; !terms.skipsQueued() && part < write.parts(); part++) {
                if (write.isQueued(part)) {
                    settleQueued(part, reply, wasInDoubt);
                }
            }
            credit.granted(write.shard(), Grant.read(reply));
            return isSettled;
        }

        private boolean settleShared(ByteReader reply, boolean wasInDoubt) {
            ServiceException error = WriteReply.readFailure(reply);
            if (error != null) {
                if (doubt.mustTryAgainAfter(error.failure())) {
                    return false;
                }
                failOpenParts(error, false);
                return true;
            }
            ByteReader results = reply.nested();
            for (int part = 0; part < write.parts(); part++) {
                if (write.isQueued(part)) {
                    continue;
                }
                switch (results.constant(FATES)) {
                    case SAVED -> write.saved(part, results);
                    case DECLINED -> settleQueued(part, reply, wasInDoubt);
                    case IN_DOUBT ->
                        write.failed(
                                part, new ServiceException(Failure.UNAVAILABLE, "the events may or may not be saved"));
                }
            }
            return true;
        }

        private void settleQueued(int part, ByteReader reply, boolean wasInDoubt) {
            ServiceException error = WriteReply.readFailure(reply);
            if (error == null) {
                write.saved(part, reply);
            } else {
                sendAloneOrFail(part, error, wasInDoubt);
            }
        }

        private void sendAloneOrFail(int part, ServiceException error, boolean wasInDoubt) {
            var own = new UnknownOutcome(wasInDoubt);
            TenantEntry tenant = write.tenant(part);
            endsAlone.set(part);
            if (own.mustTryAgainAfter(error.failure())) {
                (own.mayHaveRun() ? openInDoubt : openUntouched).set(part);
            } else if (error.failure() == Failure.HOME_MOVED) {
                goOnAlone(part, own);
            } else {
                write.endWith(part, failure(tenant, error, deadline));
            }
        }

        private void goOnAlone(int part, UnknownOutcome own) {
            write.endWith(
                    part,
                    sendAlone(
                            write.tenant(part),
                            write.spelling(part),
                            write.events(part),
                            WriteCall.Terms.atOnce(unawaitedMillis),
                            id,
                            own,
                            deadline));
        }

        /** A call for each of hundreds of parts would multiply the work of a leader that is late already. */
        private void sendAgain(BitSet open, boolean inDoubt, WriteCall.Terms terms) {
            if (open.isEmpty()) {
                return;
            }
            int[] parts = open.stream().toArray();
            open.clear();
            if (parts.length <= PARTS_ALONE_MAX) {
                Arrays.stream(parts).forEach(part -> goOnAlone(part, new UnknownOutcome(inDoubt)));
                return;
            }
            var call = new ShardCall(
                    carryOn(write, parts, true), id, new UnknownOutcome(inDoubt), deadline, unawaitedMillis);
            Futures.onSuccess(
                    groups.pause(),
                    _ -> call.send(new WriteCall.Terms(terms.patienceMillis(), false, false, unawaitedMillis)));
        }

        private void failOpenParts(ServiceException cause, boolean queuedToo) {
            ServiceException error = forClient(cause);
            for (int part = 0; part < write.parts(); part++) {
                if (!write.hasEnded(part) && !endsAlone.get(part) && (queuedToo || !write.isQueued(part))) {
                    write.failed(part, error);
                }
            }
        }
    }
}

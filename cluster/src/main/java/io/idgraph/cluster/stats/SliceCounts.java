package io.idgraph.cluster.stats;

import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.query.SliceCount;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Counts slices for their homes. A home repeats its request until the reply has the counts. */
final class SliceCounts {
    private static final long ABANDONED_MILLIS = 10_000;

    /** The slice must be at exactly this epoch when the first request with this ID comes. */
    record Request(Address address, long id, long epoch, long position) {
        static Request read(ByteReader in) {
            return new Request(Address.read(in), in.i64(), in.varint(), in.varint());
        }

        ByteWriter encode() {
            return address.request().i64(id).varint(epoch).varint(position);
        }
    }

    private final Loop loop;
    private final SliceQuestions questions;
    private final CountingTurns turns;

    /** A home makes one count at a time, so a new one ends the last. */
    private final Map<Address, Count> counts = new HashMap<>();

    SliceCounts(Loop loop, Calls calls, SliceQuestions questions, CountingTurns turns) {
        this.loop = loop;
        this.questions = questions;
        this.turns = turns;
        calls.serve(Method.COUNT_SLICE, (_, in) -> answer(Request.read(in)));
    }

    private CompletableFuture<ByteWriter> answer(Request request) {
        Count known = counts.get(request.address);
        Count count = known != null && known.request.equals(request) ? known : begin(request);
        count.expiry.cancel();
        count.expiry = loop.schedule(ABANDONED_MILLIS, count::drop);
        return count.result
                .awaitBriefly()
                .thenApply(stats -> new ByteWriter().optional(stats.orElse(null), Stats::writeTo));
    }

    private Count begin(Request request) {
        // If this node has no such slice, that throws here, and nothing is kept.
        var slice = questions.sliceAtExactly(request.address, request.epoch, request.position);
        var count = new Count(request);
        Count replaced = counts.put(request.address, count);
        if (replaced != null) {
            replaced.drop();
        }
        Futures.forward(
                slice.thenCompose(tenant -> {
                    CompletableFuture<Stats> work =
                            turns.run(SliceCount.of(tenant.slice().records()));
                    Futures.forward(count.result.future(), work);
                    return work;
                }),
                count.result.future());
        Futures.whenDone(count.result.future(), (_, failure) -> {
            if (failure != null) {
                counts.remove(request.address, count);
            }
        });
        return count;
    }

    private final class Count {
        final Request request;
        final SlowResult<Stats> result = new SlowResult<>(loop);
        Loop.Timer expiry = () -> {};

        Count(Request request) {
            this.request = request;
        }

        void drop() {
            expiry.cancel();
            counts.remove(request.address, this);
            result.future().completeExceptionally(new ServiceException(Failure.OVERTAKEN, "the count was given up"));
        }
    }
}

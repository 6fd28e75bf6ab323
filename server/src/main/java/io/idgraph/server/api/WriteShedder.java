package io.idgraph.server.api;

import static io.idgraph.rpc.ServiceException.overloadMessage;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Holds writes back or turns them away, unparsed, while their {@linkplain WriteWindows window} is full. Cures always pass. */
final class WriteShedder {
    /** A body this small is read even under overload, since it may hold the unlinks or blocks that end it. */
    private static final int CURE_BYTES = 64 << 10;

    private static final int CURE_HEAD_BYTES = 1024;

    /** Smaller parts of a mixed request cost their homes too little to be worth a window. */
    private static final int PART_BYTES_MIN = 4 << 10;

    /** Somewhat more than a write takes on a busy cluster that keeps up. */
    private static final long LATE_MILLIS = 300;

    private static final long WAIT_MILLIS_MAX = 2_000;

    /** A mixed request that is still mostly unsaved waits for something else, and must not hold up its key's others. */
    private static final long STUCK_MILLIS = 1_000;

    private static final long LOOK_MILLIS = 50;

    private final WriteWindows windows = new WriteWindows(WriteShedder::millis);

    /** Throws a 429 if the body is not even worth reading. */
    void checkHead(Call call) {
        if (call.request().declaredLength() > CURE_BYTES && call.caller() != null) {
            windows.requireRoom(call.account());
        }
    }

    CompletableFuture<Response> runOrRefuse(Call call, Supplier<CompletableFuture<Response>> write) {
        return inTurn(call, place -> run(place, write));
    }

    /** For a request of many tenants. It steps aside once it is mostly done, so that a slow tenant narrows none but its own. */
    CompletableFuture<Response> runOrRefuse(
            Call call, Supplier<CompletableFuture<Response>> write, BooleanSupplier isMostlyDone) {
        return inTurn(call, place -> {
            CompletableFuture<Response> answer = run(place, write);
            var look = new Runnable() {
                long age = LATE_MILLIS;

                @Override
                public void run() {
                    if (age >= STUCK_MILLIS || isMostlyDone.getAsBoolean()) {
                        windows.stepAside(place, age > LATE_MILLIS);
                    } else {
                        age += LOOK_MILLIS;
                        call.request().unlessDone(answer, LOOK_MILLIS, this);
                    }
                }
            };
            call.request().unlessDone(answer, LATE_MILLIS, look);
            return answer;
        });
    }

    /** For one tenant's events in such a request.  */
    <T> CompletableFuture<T> runOrRefusePart(String tenant, EventBatch events, Supplier<CompletableFuture<T>> write) {
        if (events.byteSize() < PART_BYTES_MIN) {
            return write.get();
        }
        WriteWindows.Place place = windows.enter(tenant, events.byteSize(), true, () -> !events.hasLinks());
        return Futures.attempt(write).whenComplete((_, thrown) -> windows.leave(place, false, overloadMessage(thrown)));
    }

    private CompletableFuture<Response> inTurn(
            Call call, Function<WriteWindows.Place, CompletableFuture<Response>> run) {
        RequestBody body = call.request().body();
        long waitMillis = Math.min(WAIT_MILLIS_MAX, call.timeoutMillis() / 2);
        WriteWindows.Place place = windows.enter(call.account(), body.length() + 1, false, () -> mayBeCure(body));
        CompletableFuture<Void> turn = place.turn();
        if (turn == null) {
            return run.apply(place);
        }
        CompletableFuture<Void> ownTurn = call.request().onOwnThread(turn);
        call.request().unlessDone(ownTurn, waitMillis, () -> windows.stopWaiting(place));
        return ownTurn.thenCompose(_ -> run.apply(place));
    }

    private CompletableFuture<Response> run(WriteWindows.Place place, Supplier<CompletableFuture<Response>> write) {
        long lateAt = millis() + LATE_MILLIS;
        return Futures.attempt(write)
                .whenComplete((_, thrown) -> windows.leave(place, millis() > lateAt, overloadMessage(thrown)));
    }

    private static long millis() {
        return System.nanoTime() / 1_000_000;
    }

    /** A wrong guess costs one parse: the home sorts batches by what they really hold. */
    private static boolean mayBeCure(RequestBody body) {
        String head = new String(body.array(), 0, Math.min(body.length(), CURE_HEAD_BYTES), ISO_8859_1);
        return body.length() <= CURE_BYTES && (head.contains("\"unlink\"") || head.contains("\"block\""));
    }
}

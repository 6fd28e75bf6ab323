package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.flow.Door;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a write through the {@link Door}. A large one waits before its body is read, so a flood lies in its senders'
 * sockets. Any other is read first, since it may name its key only there, or hold the retractions that end a flood.
 */
record WriteAdmission(Door door, Authenticator authenticator, NodeHealth health) {
    private static final int SMALL_BODY_BYTES = 64 << 10;

    /** A request costs about as much as this many bytes of events do. */
    private static final int BYTES_PER_REQUEST = 512;

    /** A body that takes longer to come gives its credit back, or slow lines would keep the cluster idle. */
    private static final long UPLOAD_MILLIS = 250;

    private static final AttributeKey<@Nullable Reservation> RESERVED = AttributeKey.valueOf("reserved credit");

    /** Credit for a body that has yet to come. It lapses too if the request ends before that. */
    private record Reservation(Request request, Door.Ticket ticket, AtomicBoolean isOver) {
        boolean redeem() {
            return !isOver.getAndSet(true);
        }

        void lapse() {
            if (redeem()) {
                ticket.close();
            }
        }
    }

    static boolean isLarge(Request request) {
        return request.declaredLength() > SMALL_BODY_BYTES;
    }

    /** Completes on the request's thread once its body may be read. */
    CompletableFuture<?> beforeBody(Call call) {
        door.setStarved(health.isStarved());
        if (call.caller() == null || !isLarge(call.request())) {
            return completedFuture(true);
        }
        Request request = call.request();
        return onOwnThread(call, door.enter(senderOf(call), request.expectedBodyBytes(), patienceMillis(call)))
                .thenAccept(ticket -> {
                    var reservation = new Reservation(request, ticket, new AtomicBoolean());
                    request.ofConnection(RESERVED).set(reservation);
                    Futures.onSuccess(request.sleep(UPLOAD_MILLIS), _ -> reservation.lapse());
                });
    }

    /** Runs the write on the request's thread, now or in its turn. */
    CompletableFuture<Response> run(Call call, Function<Door.Ticket, CompletableFuture<Response>> write) {
        long bytes = (long) call.request().body().length() + BYTES_PER_REQUEST;
        Reservation reserved = call.request().ofConnection(RESERVED).getAndSet(null);
        boolean hasWaited = reserved != null && reserved.request.equals(call.request());
        if (hasWaited && reserved.redeem()) {
            reserved.ticket.resize(bytes);
            return run(reserved.ticket, write);
        }

        Door.Sender sender = senderOf(call);
        Door.Ticket ticket = door.tryEnter(sender, bytes);
        if (ticket != null) {
            return run(ticket, write);
        }
        if (!EventIntake.hasWriteKey(call) && mayHaveRetractions(call.request().body())) {
            return run(door.enterAhead(sender, bytes), write);
        }
        CompletableFuture<Door.Ticket> turn = hasWaited
                ? door.enterAgain(sender, bytes, patienceMillis(call))
                : door.enter(sender, bytes, patienceMillis(call));
        return onOwnThread(call, turn)
                .thenCompose(late -> run(late, _ -> authenticator.ifKeyStands(call, () -> write.apply(late))));
    }

    private static CompletableFuture<Response> run(
            Door.Ticket ticket, Function<Door.Ticket, CompletableFuture<Response>> write) {
        return Futures.attempt(() -> write.apply(ticket)).whenComplete((_, _) -> ticket.answered());
    }

    private CompletableFuture<Door.Ticket> onOwnThread(Call call, CompletableFuture<Door.Ticket> turn) {
        return turn.isDone() ? turn : call.request().onOwnThread(turn).exceptionallyCompose(this::refuse);
    }

    private CompletableFuture<Door.Ticket> refuse(Throwable cause) {
        return CompletableFuture.failedFuture(
                health.isStarved()
                        ? HttpError.overloadedHere("this node is short of CPU, so try another; nothing was saved")
                        : cause);
    }

    private static Door.Sender senderOf(Call call) {
        return new Door.Sender(call.line(), call.knownTenant());
    }

    /** The write itself is left at least half of the time. */
    private static long patienceMillis(Call call) {
        return call.limit().millisLeft() / 2;
    }

    /** A wrong guess costs one parse: the home sorts batches by what they really hold. */
    private static boolean mayHaveRetractions(RequestBody body) {
        if (body.length() > SMALL_BODY_BYTES) {
            return false;
        }
        String text = new String(body.array(), 0, body.length(), ISO_8859_1);
        return text.contains("\"unlink\"") || text.contains("\"block\"") || text.contains("\"erase\"");
    }
}

package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns writes away, unparsed, while their tenant's {@linkplain WriteWindows window} is full. Cures may always pass. */
final class WriteShedder {
    /** A body this small is read even under overload, since it may hold the unlinks or blocks that end it. */
    private static final int CURE_BYTES = 64 << 10;

    private final WriteWindows windows = new WriteWindows(() -> System.nanoTime() / 1_000_000);

    /** Throws a 429 if the body is not even worth reading. */
    void checkHead(Call call) {
        if (call.request().declaredLength() > CURE_BYTES && call.caller() != null) {
            windows.requireRoom(call.account());
        }
    }

    CompletableFuture<Response> runOrRefuse(Call call, Supplier<CompletableFuture<Response>> write) {
        RequestBody body = call.request().body();
        WriteWindows.Place place = windows.enter(
                call.account(), body.length() + 1, () -> !EventIntake.hasWriteKey(call) && mayBeCure(body));
        return Futures.attempt(write).whenComplete((_, thrown) -> windows.leave(place, overloadMessage(thrown)));
    }

    /** A wrong guess costs one parse: the home sorts batches by what they really hold. */
    private static boolean mayBeCure(RequestBody body) {
        if (body.length() > CURE_BYTES) {
            return false;
        }
        String text = new String(body.array(), 0, body.length(), ISO_8859_1);
        return text.contains("\"unlink\"") || text.contains("\"block\"");
    }

    private static @Nullable String overloadMessage(@Nullable Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        return cause instanceof ServiceException error && error.failure() == Failure.OVERLOADED
                ? error.getMessage()
                : null;
    }
}

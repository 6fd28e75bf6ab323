package io.idgraph.cluster.write.request;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link WriteCall}. It tells how its mixed batch ended, if it had one, then each part that the batch
 * declined, and then each queued part. A batch's value is a blob of its results, and a part's is its {@code Outcomes}.
 * A call with only a batch, or only one queued part, fails as that does. A {@code Grant} ends it.
 */
public final class WriteReply {
    private static final Failure[] FAILURES = Failure.values();

    private WriteReply() {}

    /** What is still under way is told as unavailable, so the gateway asks for it again. */
    public static <T> void writeEnd(CompletableFuture<T> work, BiConsumer<T, ByteWriter> writeValue, ByteWriter out) {
        if (work.state() == Future.State.SUCCESS) {
            writeValue.accept(work.resultNow(), out.bool(true));
        } else if (work.isDone()) {
            var error = ServiceException.of(work.exceptionNow());
            out.bool(false).constant(error.failure()).string(error.getMessage());
        } else {
            out.bool(false).constant(Failure.UNAVAILABLE).string("");
        }
    }

    /** Null if the value follows. */
    public static @Nullable ServiceException readFailure(ByteReader in) {
        return in.bool() ? null : new ServiceException(in.constant(FAILURES), in.string());
    }
}

package io.idgraph.cluster.read;

import io.idgraph.cluster.read.ExportPins.Pin;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Pulls the pages of one {@link Pin} from its node, in order. */
public final class PinReader {
    /** Two attempts fit in the time that a client is promised an answer. */
    private static final long PULL_MILLIS = 3_250;

    private final Calls calls;
    private final Pin pin;
    private int nextPage;
    private boolean closed;

    public PinReader(Calls calls, Pin pin) {
        this.calls = calls;
        this.pin = pin;
    }

    /** Empty after the last page, when the pin is closed. One call at a time. */
    public CompletableFuture<Optional<byte[]>> next() {
        return pull().exceptionallyCompose(_ -> pull()).thenApply(reply -> {
            nextPage++;
            Optional<byte[]> page = Optional.ofNullable(reply.optional(ByteReader::blob));
            if (page.isEmpty()) {
                close();
            }
            return page;
        });
    }

    public void close() {
        if (!closed) {
            closed = true;
            pin.close(calls);
        }
    }

    private CompletableFuture<ByteReader> pull() {
        return calls.call(
                pin.node(), Method.PULL_EXPORT, new ByteWriter().i64(pin.id()).varint(nextPage), PULL_MILLIS);
    }
}

package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rest of a long answer. Each part is asked for only once the one before has been sent. */
public interface BodyStream {
    /** Completes on the connection's thread; empty at the end. */
    CompletableFuture<Optional<ByteWriter>> next();

    /** Called once, however the answer ends. */
    void close();
}

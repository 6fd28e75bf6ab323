package io.idgraph.server.http;

import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rest of a long answer. Each part is asked for only once the one before has been sent. */
public interface BodyStream {
    /** Called on the connection's thread, and may complete on any. Empty at the end. */
    CompletableFuture<Optional<ByteWriter>> next();

    /** The memory that the stream holds now. */
    long heldBytes();

    /** Called once, however the answer ends. */
    void close();
}

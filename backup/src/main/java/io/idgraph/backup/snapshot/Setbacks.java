package io.idgraph.backup.snapshot;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Carries a failure inside a reply. A call would else be tried again until its deadline, and then blame the node. */
final class Setbacks {
    private Setbacks() {}

    static CompletableFuture<ByteWriter> carry(CompletableFuture<ByteWriter> work) {
        return work.handle((reply, thrown) -> {
            if (thrown == null) {
                return new ByteWriter().bool(true).raw(reply.toBytes());
            }
            ServiceException error = ServiceException.of(thrown);
            if (error.failure() == Failure.TRY_OTHER_NODE) {
                throw error;
            }
            return new ByteWriter().bool(false).constant(error.failure()).string(error.getMessage());
        });
    }

    static ByteReader open(ByteReader reply) {
        if (!reply.bool()) {
            throw new ServiceException(reply.constant(Failure.values()), reply.string());
        }
        return reply;
    }
}

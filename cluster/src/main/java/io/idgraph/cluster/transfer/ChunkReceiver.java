package io.idgraph.cluster.transfer;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Lets each {@link Chunk} of a transfer through once and in order, however often and by whomever it is sent. */
public final class ChunkReceiver {
    private long completedSerial;
    private long attempt;
    private int nextIndex;

    public long completedSerial() {
        return completedSerial;
    }

    public void skipTo(long serial) {
        completedSerial = serial;
    }

    /** That of the last chunk admitted. */
    public long attempt() {
        return attempt;
    }

    public boolean wouldSkipSome(Chunk chunk) {
        return chunk.serial() > completedSerial && chunk.index() > expectedIndex(chunk);
    }

    /** False for a repeat. When a chunk of index 0 is admitted, the caller discards any earlier attempt. */
    public boolean admit(Chunk chunk) {
        if (chunk.serial() <= completedSerial || chunk.index() < expectedIndex(chunk)) {
            return false;
        }
        if (wouldSkipSome(chunk)) {
            throw new ServiceException(Failure.OVERTAKEN, "another sender came between");
        }
        attempt = chunk.attempt();
        nextIndex = chunk.last() ? 0 : chunk.index() + 1;
        if (chunk.last()) {
            completedSerial = chunk.serial();
        }
        return true;
    }

    /** Takes back the attempt under way, whose content could not be used. Any sender may start afresh. */
    public void rewind(long completedBefore) {
        completedSerial = completedBefore;
        nextIndex = 0;
    }

    public ServiceException reject(long completedBefore) {
        rewind(completedBefore);
        return new ServiceException(Failure.INVALID, "a transfer between shards is malformed");
    }

    public void writeTo(ByteWriter out) {
        out.varint(completedSerial).i64(attempt).varint(nextIndex);
    }

    public void restore(ByteReader in) {
        completedSerial = in.varint();
        attempt = in.i64();
        nextIndex = in.smallVarint();
    }

    private int expectedIndex(Chunk chunk) {
        return chunk.attempt() == attempt ? nextIndex : 0;
    }
}

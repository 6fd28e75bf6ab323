package io.idgraph.platform;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** An open file of a {@link Disk}. Reads see every earlier write, synced or not. */
public interface DiskFile {
    long size() throws IOException;

    /** Writes all the bytes, or throws having written any part of them. */
    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Reads exactly this many bytes, or throws. */
    void read(long position, byte[] target, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    /**
     * Makes earlier writes durable, off the loop. A slow sync of one file does not hold up another's. After a failure
     * those writes may be lost for good, even if a later sync succeeds.
     */
    CompletableFuture<Void> sync();

    /** Syncs already asked for still finish. */
    void close();
}

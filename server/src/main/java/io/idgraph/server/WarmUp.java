package io.idgraph.server;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Has the JVM compile the code that only leaders and gateways run. */
public interface WarmUp {
    /** What it needs beside the node's tables. */
    long MEMORY_BYTES = 512 << 20;

    /** An earlier process may have ended in the middle of one. Called once the node has locked its directory. */
    void deleteFiles() throws IOException;

    /** Returns soon after it is no longer wanted, and never fails. */
    void run(BooleanSupplier isWanted);
}

package io.idgraph.server;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Has the JVM compile the code that only leaders and gateways run. */
public interface WarmUp {
    /** What the node's tables must leave. It takes half, and a heap that has been grown may have the rest. */
    long MEMORY_BYTES = 1 << 30;

    /** An earlier process may have ended in the middle of one. Called once the node has locked its directory. */
    void deleteFiles() throws IOException;

    /** Returns soon after it is no longer wanted, and never fails. */
    void run(BooleanSupplier isWanted);
}

package io.idgraph.replication.log;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk's free space, against its reserve. Nothing has room until it has been measured. */
public final class FreeSpace {
    private static final Logger LOG = LoggerFactory.getLogger(FreeSpace.class);
    private static final int SHORT_BELOW_RESERVES = 4;
    private static final int RESERVES_KEPT_FROM_CHECKPOINTS = 2;

    private final long reserve;
    private long bytes;
    private boolean isFull;

    FreeSpace(long reserve) {
        this.reserve = reserve;
    }

    void measured(long freeBytes) {
        boolean wasFull = isFull;
        bytes = freeBytes;
        isFull = !takesWrites();
        if (isFull && !wasFull) {
            LOG.warn("The disk has only {} MiB free, so this node saves no events until it has more", bytes >> 20);
        }
    }

    /** False until it has been measured. */
    public boolean isFull() {
        return isFull;
    }

    boolean takesWrites() {
        return bytes >= reserve;
    }

    boolean takesWritesFromReserve() {
        return bytes >= reserve / 4;
    }

    boolean takesCheckpoints() {
        return bytes >= RESERVES_KEPT_FROM_CHECKPOINTS * reserve;
    }

    /** Whether the reserve is near, though writes may still be taken. */
    public boolean isShort() {
        return bytes < SHORT_BELOW_RESERVES * reserve;
    }
}

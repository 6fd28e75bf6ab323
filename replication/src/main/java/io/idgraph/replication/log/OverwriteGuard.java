package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches an old copy that was written over the files, so that they kept their identities. The identity file is touched
 * just after each mark is synced, and its change time cannot be set back. Whether a restore rewrites that file or
 * leaves it alone, it ends up later than the last mark in the restored log.
 */
final class OverwriteGuard {
    private static final Logger LOG = LoggerFactory.getLogger(OverwriteGuard.class);
    private static final long TOUCH_WITHIN_MILLIS = 500;
    private static final long SUSPECT_AFTER_MILLIS = 1_000;

    private OverwriteGuard() {}

    /** A touch that came late would look like a restore, and one that is left out only weakens the evidence. */
    static void markSynced(Disk disk, long markedMillis, long wallMillis) {
        try {
            if (wallMillis - markedMillis <= TOUCH_WITHIN_MILLIS) {
                disk.touch(Segment.IDENTITY_NAME);
            }
        } catch (IOException e) {
            LOG.debug("Cannot touch the identity file", e);
        }
    }

    /** The newest segment shows a restore that skipped the identity file, however young the copy was. */
    static boolean wasOverwritten(Disk disk, DiskHistory history, Segment newest) throws IOException {
        long changedMillis =
                Math.max(disk.changedMillis(Segment.IDENTITY_NAME), disk.changedMillis(Segment.name(newest.number)));
        return history.markedMillis != 0 && changedMillis - history.markedMillis > SUSPECT_AFTER_MILLIS;
    }
}

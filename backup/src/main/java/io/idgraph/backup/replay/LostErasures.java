package io.idgraph.backup.replay;

import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;

/**
 * What restores and recoveries do about erasures that they may lack. Any sign of one needs the operator's consent. Those that
 * never reached the archive leave no sign, so the operator is told from when to send erasures again.
 */
public final class LostErasures {
    /** For clocks that differ, and for an erasure that was on its way. */
    private static final long SLACK_MILLIS = 60_000;

    private LostErasures() {}

    public static void requireConsent(boolean isGiven, String signs) {
        if (!isGiven) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    signs + ". Repair the archive if you can. Otherwise go on with --accept-lost-erasures, or"
                            + " accept_lost_erasures over HTTP, and erase those people again");
        }
    }

    /** For a tenant that is sure of no erasure after a snapshot, which was begun at this time. */
    public static long resendFrom(long snapshotMillis) {
        return Math.max(0, snapshotMillis - SLACK_MILLIS);
    }

    /** The same with the log that follows. An object's own time would not do, since a backlog is archived late. */
    public static CompletableFuture<Long> resendFrom(long snapshotMillis, ArchivedRun run) {
        return run.lastReceivedAt().thenApply(millis -> resendFrom(Math.max(snapshotMillis, millis)));
    }
}

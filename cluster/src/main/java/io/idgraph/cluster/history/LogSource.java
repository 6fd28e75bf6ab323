package io.idgraph.cluster.history;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Consecutive records of one tenant's log, wherever they are kept. */
public interface LogSource {
    LogSource NONE = new LogSource() {
        @Override
        public CompletableFuture<List<HistoryRecord>> after(long position) {
            return CompletableFuture.completedFuture(List.of());
        }

        @Override
        public long repairedBefore() {
            return 0;
        }
    };

    /** The next few that end after this position. Empty only at the end. */
    CompletableFuture<List<HistoryRecord>> after(long position);

    /** The position before which automatic repair had dealt with every split when this log ended, or 0. */
    long repairedBefore();
}

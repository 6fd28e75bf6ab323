package io.idgraph.backup.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An exact prefix of a tenant's log, and what it can be built from. */
sealed interface Prefix {
    /** Its last position. */
    long end();

    /** By which it is longer than another. Entries from before a loss count as they were given out. */
    long rank();

    /**
     * The log is best, since the tenant then keeps it, and has none of a failed command's causes in its records.
     *
     * @param keepsIds false if it begins before the fourth edition and the tenant has set its giant line. The IDs of a
     *     split's pieces then depended on that line, which is not logged
     */
    record OfLog(HomeLog log, boolean keepsIds) implements Prefix {
        @Override
        public long end() {
            return log.home().logEnd();
        }

        @Override
        public long rank() {
            return end() - log.home().unearned();
        }
    }

    record OfRecords(HomeRemains home) implements Prefix {
        @Override
        public long end() {
            return home.position();
        }

        @Override
        public long rank() {
            return end() - home.unearned();
        }
    }

    /** A snapshot and the archived log, and then the home's log as the {@code tail}, if that goes on from there. */
    record OfArchive(ArchivedTenant archived, @Nullable HomeLog tail) implements Prefix, LogSource {
        @Override
        public long end() {
            return tail == null ? archived.run().end() : tail.home().logEnd();
        }

        @Override
        public long rank() {
            return tail == null
                    ? end()
                    : Math.max(archived.run().end(), end() - tail.home().unearned());
        }

        @Override
        public CompletableFuture<List<HistoryRecord>> after(long position) {
            return tail == null || position < archived.run().end()
                    ? archived.run().after(position)
                    : tail.after(position);
        }

        @Override
        public long repairedBefore() {
            return tail == null ? archived.run().repairedBefore() : tail.repairedBefore();
        }
    }
}

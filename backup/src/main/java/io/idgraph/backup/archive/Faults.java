package io.idgraph.backup.archive;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.platform.StoreException;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether this node's writes or deletes in one archive are failing. */
final class Faults {
    /** A single failure is tried again before anybody is told. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** A node that has stopped calling, since it leads nothing now, no longer knows. */
    private static final long REMEMBERED_MILLIS = 90_000;

    private static final long PROBE_MILLIS = 2_000;

    private final Loop loop;
    private final Supplier<CompletableFuture<Boolean>> isReadable;
    private final Streak writes = new Streak();
    private final Streak deletes = new Streak();
    private boolean isProbing;

    /** For an archive whose faults are listed nowhere. */
    Faults(Loop loop) {
        this(loop, () -> CompletableFuture.completedFuture(true));
    }

    Faults(Loop loop, Supplier<CompletableFuture<Boolean>> isReadable) {
        this.loop = loop;
        this.isReadable = isReadable;
    }

    void wrote(@Nullable StoreException failure) {
        writes.note(failure);
        if (failure != null && !isProbing) {
            isProbing = true;
            probe(false);
        }
    }

    /** A failed write may never be repeated. If reads failed too, the outage has ended once they work again. */
    private void probe(boolean wasOut) {
        Futures.whenDone(Futures.attempt(isReadable), (found, _) -> {
            boolean isOut = !Boolean.TRUE.equals(found);
            if (wasOut && !isOut) {
                writes.note(null);
            }
            isProbing = isOut && writes.isFailing();
            if (isProbing) {
                loop.schedule(PROBE_MILLIS, () -> probe(true));
            }
        });
    }

    void deleted(@Nullable StoreException failure) {
        deletes.note(failure);
    }

    List<Problem> problems(String url) {
        StoreException write = writes.lasting(loop.millis());
        if (write != null) {
            String what = describe(url, write) + ". Writes go on, but are not backed up";
            return List.of(
                    switch (write.kind()) {
                        case FULL -> new Problem("archive_full", what);
                        case UNREACHABLE -> new Problem("archive_unreachable", what);
                        case MISSING, DAMAGED, COLD ->
                            new Problem(
                                    "archive_damaged", what + ". Mount it, or run `idgraph backup set` if it is lost");
                    });
        }
        // Deletes are rare, so one that failed in an outage may not have been tried since.
        StoreException delete = deletes.lasting(deletes.lastAt);
        return delete == null || deletes.lastAt - writes.firstAt < PATIENCE_MILLIS
                ? List.of()
                : List.of(
                        new Problem(
                                "archive_unpruned",
                                "the archive " + url + " refuses deletes: " + delete.getMessage()
                                        + ". Backups go on, but erased people and deleted tenants stay in it. Let the nodes delete"));
    }

    static String describe(String url, StoreException failure) {
        String state = switch (failure.kind()) {
            case UNREACHABLE -> "is unreachable";
            case FULL -> "is full";
            case MISSING, DAMAGED -> "is damaged";
            case COLD -> "cannot be read";
        };
        return "the archive " + url + " " + state + ": " + failure.getMessage();
    }

    /** The latest calls of one kind that all failed, or all succeeded. */
    private final class Streak {
        private @Nullable StoreException last;
        private long firstAt = Long.MIN_VALUE / 2;
        private long lastAt;

        void note(@Nullable StoreException failure) {
            if ((last == null) != (failure == null) || (failure != null && isForgotten())) {
                firstAt = loop.millis();
            }
            last = failure;
            lastAt = loop.millis();
        }

        @Nullable
        StoreException lasting(long until) {
            return until - firstAt < PATIENCE_MILLIS || isForgotten() ? null : last;
        }

        boolean isFailing() {
            return last != null && !isForgotten();
        }

        private boolean isForgotten() {
            return loop.millis() - lastAt > REMEMBERED_MILLIS;
        }
    }
}

package io.idgraph.cluster.archive;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.platform.StoreException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether this node's writes to one archive are failing. */
final class Faults {
    /** A single failure is tried again before anybody is told. */
    private static final long PATIENCE_MILLIS = 5_000;

    /** A node that has stopped writing, since it leads nothing now, no longer knows. */
    private static final long REMEMBERED_MILLIS = 90_000;

    private final Loop loop;
    private @Nullable StoreException last;
    private long firstAt;
    private long lastAt;

    Faults(Loop loop) {
        this.loop = loop;
    }

    void wrote(@Nullable StoreException failure) {
        if (last == null || loop.millis() - lastAt > REMEMBERED_MILLIS) {
            firstAt = loop.millis();
        }
        last = failure;
        lastAt = loop.millis();
    }

    List<Problem> problems(String url) {
        long now = loop.millis();
        if (last == null || now - firstAt < PATIENCE_MILLIS || now - lastAt > REMEMBERED_MILLIS) {
            return List.of();
        }
        String what = describe(url, last) + ". Writes go on, but are not backed up";
        return List.of(
                switch (last.kind()) {
                    case FULL -> new Problem("archive_full", what);
                    case UNREACHABLE -> new Problem("archive_unreachable", what);
                    case MISSING, DAMAGED ->
                        new Problem("archive_damaged", what + ". Mount it, or run `idgraph backup set` if it is lost");
                });
    }

    static String describe(String url, StoreException failure) {
        String state = switch (failure.kind()) {
            case UNREACHABLE -> "is unreachable";
            case FULL -> "is full";
            case MISSING, DAMAGED -> "is damaged";
        };
        return "the archive " + url + " " + state + ": " + failure.getMessage();
    }
}

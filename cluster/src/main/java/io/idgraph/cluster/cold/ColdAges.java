package io.idgraph.cluster.cold;

import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** Decides when a cold file's hours are over. Clocks that are set, even all of them, can only make that later. */
final class ColdAges {
    /** A machine that has just booted may have yet to set its clock. */
    private static final long GRACE_MILLIS = 600_000;

    private final Loop loop;
    private final Directory directory;
    private final long keepMillis;
    private final long judgesFrom;

    ColdAges(Loop loop, Directory directory, Duration keep) {
        this.loop = loop;
        this.directory = directory;
        keepMillis = keep.toMillis();
        judgesFrom = loop.millis() + GRACE_MILLIS;
    }

    long dateOfNewFile() {
        return directory.lateMillis();
    }

    /** Each file keeps the latest end that it was ever given. */
    Predicate<ColdFile> judge() {
        OptionalLong present = directory.sureMillis();
        long now = loop.millis();
        return file -> {
            if (present.isEmpty()) {
                return false;
            }
            long age = Math.max(0, present.getAsLong() - file.filedMillis);
            file.keptUntil = Math.max(file.keptUntil, now + keepMillis - age);
            return now > Math.max(file.keptUntil, judgesFrom);
        };
    }
}

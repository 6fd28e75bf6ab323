package io.idgraph.testkit.field;

import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.traffic.FieldTraffic;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** What the senders of one driver share. */
record Run(
        FieldLoad load,
        FieldTraffic traffic,
        Window window,
        Router router,
        Map<String, Positions> positions,
        Tally tally,
        WaitLog waits,
        Violations violations) {
    /** How long after it was due a request is still sent again. */
    static final Duration RETRY_FOR = Duration.ofSeconds(10);

    /** How far one tenant's log is known to reach. Each field has one writer. */
    static final class Positions {
        volatile long acknowledged;
        volatile long read;

        Positions(long position) {
            acknowledged = position;
            read = position;
        }
    }

    Positions positionsOf(String tenant) {
        return Objects.requireNonNull(positions.get(tenant));
    }

    /** Staggers the drivers within a period. */
    double phase() {
        return (double) load.schedule().driver() / load.schedule().drivers();
    }

    void violated(Promise promise, String description) {
        tally.add(Tally.Count.VIOLATIONS, 1);
        violations.add(promise, description);
    }
}

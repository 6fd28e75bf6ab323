package io.idgraph.testkit.model;

import java.util.Map;

/** An event's result, apart from its position. */
public record Outcome(Status status, Map<Pair, HoldReason> held, boolean stillConnected) {
    public static Outcome of(Status status) {
        return new Outcome(status, Map.of(), false);
    }

    /** A write key learns only whether something was held. */
    public Outcome forWriteKey() {
        return of(status == Status.HELD ? Status.HELD : Status.SAVED);
    }
}

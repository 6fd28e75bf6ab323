package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/** An event's result, apart from its position. */
public record Outcome(
        Status status,
        Map<Pair, HoldReason> held,
        boolean stillConnected,
        Set<String> ignored,
        long removed,
        Set<String> heldPartners) {
    public Outcome(Status status, Map<Pair, HoldReason> held, boolean stillConnected, Set<String> ignored) {
        this(status, held, stillConnected, ignored, 0, Set.of());
    }

    public Outcome(Status status, Map<Pair, HoldReason> held, boolean stillConnected) {
        this(status, held, stillConnected, Set.of());
    }

    public static Outcome of(Status status) {
        return new Outcome(status, Map.of(), false);
    }

    /** A write key learns only whether something was held, and what has expired. */
    public Outcome forWriteKey() {
        boolean isShown = status == Status.HELD || status == Status.EXPIRED;
        return new Outcome(isShown ? status : Status.SAVED, Map.of(), false, ignored);
    }
}

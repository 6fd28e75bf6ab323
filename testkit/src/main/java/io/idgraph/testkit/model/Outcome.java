package io.idgraph.testkit.model;

import java.util.Map;

/**
 * An event's result, apart from its position.
 *
 * @param leftOut how many of a link's or release's identifiers did not count, if others did
 */
public record Outcome(Status status, Map<Pair, HoldReason> held, boolean stillConnected, int leftOut) {
    public Outcome {
        leftOut = status == Status.ERASED || status == Status.EXPIRED ? 0 : leftOut;
    }

    public Outcome(Status status, Map<Pair, HoldReason> held, boolean stillConnected) {
        this(status, held, stillConnected, 0);
    }

    public static Outcome of(Status status) {
        return new Outcome(status, Map.of(), false);
    }
}

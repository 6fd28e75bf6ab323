package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Outcome;

/** The system's answer for one event. A refused event has position 0. */
public record Result(long position, Outcome outcome, boolean forWriteKey) {
    public Result(long position, Outcome outcome) {
        this(position, outcome, false);
    }
}

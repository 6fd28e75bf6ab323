package io.idgraph.graph.query;

import java.util.List;

/** The first position at which all of a read's findings hold. Moving past the read's own keeps a busy profile from starving it. */
final class CommonPosition {
    private final Rounds rounds;
    private final List<? extends Finding<?>> findings;
    private final boolean mayRemove;
    private long first;
    private long last = Long.MAX_VALUE;

    /** Must be made before the finders, so that its step runs after theirs. The list may be filled later. */
    CommonPosition(Rounds rounds, List<? extends Finding<?>> findings, boolean mayRemove) {
        this.rounds = rounds;
        this.findings = findings;
        this.mayRemove = mayRemove;
        first = rounds.position;
        rounds.whenAnswered(this::narrow);
    }

    long get() {
        if (first > last) {
            throw new OvertakenException();
        }
        return first;
    }

    private void narrow() {
        long newestAbsence = 0;
        for (Finding<?> finding : findings) {
            first = Math.max(first, finding.from());
            last = Math.min(last, finding.to());
            newestAbsence = Math.max(newestAbsence, mayRemove && finding.detail() == null ? finding.to() : 0);
        }
        long missedAt = newestAbsence;
        if (missedAt <= last) {
            first = Math.max(first, missedAt);
        } else if (first <= last) {
            Removals.ask(
                    rounds,
                    removals -> first = Math.max(first, removals.exactAt() < missedAt ? missedAt : removals.last()));
        }
    }
}

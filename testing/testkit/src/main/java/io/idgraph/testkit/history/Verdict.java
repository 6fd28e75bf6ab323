package io.idgraph.testkit.history;

/** What the checker found, and how much it had to look at. */
public record Verdict(Violations violations, long acknowledgedEvents, long reads, long changes, long unansweredWrites) {
    public boolean passed() {
        return violations.isEmpty();
    }

    /** Throws an {@link AssertionError} that describes the violations, if there are any. */
    public void requirePassed() {
        if (!passed()) {
            throw new AssertionError(toString());
        }
    }

    @Override
    public String toString() {
        return "%,d events, %,d reads, %,d changes, %,d unanswered writes: %s"
                .formatted(acknowledgedEvents, reads, changes, unansweredWrites, violations);
    }
}

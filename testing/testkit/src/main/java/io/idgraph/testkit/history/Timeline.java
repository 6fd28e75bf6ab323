package io.idgraph.testkit.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Checks that positions agree with real time. It needs only each call's span and positions, not the model. */
public final class Timeline {
    private static final long FRESHNESS_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** By this time some client knew that the log had reached this position. */
    private record Known(long nanos, long position) {}

    /** A call that must reflect all that was known before {@code cutoffNanos}, and reflects up to {@code position}. */
    private record Duty(long cutoffNanos, long position, String what, Span span) {}

    private final List<Known> known = new ArrayList<>();
    private final List<Duty> duties = new ArrayList<>();
    private final Violations violations;

    public Timeline(Violations violations) {
        this.violations = violations;
    }

    public void addWrite(Span span, long firstPosition, long lastPosition) {
        known.add(new Known(span.endNanos(), lastPosition));
        duties.add(new Duty(span.startNanos(), firstPosition - 1, "a write was ordered right after", span));
    }

    public void addRead(Span span, long atLeast, long asOf) {
        known.add(new Known(span.endNanos(), asOf));
        if (atLeast == Read.LATEST) {
            duties.add(new Duty(span.startNanos(), asOf, "a default read was answered at", span));
            return;
        }
        duties.add(new Duty(span.startNanos() - FRESHNESS_NANOS, asOf, "a read was over 10 seconds behind at", span));
        if (asOf < atLeast) {
            violations.add(Promise.FRESH, "a read with at_least " + atLeast + " was answered at " + asOf + ", " + span);
        }
    }

    public void verify() {
        known.sort(Comparator.comparingLong(Known::nanos));
        duties.sort(Comparator.comparingLong(Duty::cutoffNanos));
        long reached = 0;
        int next = 0;
        for (Duty duty : duties) {
            while (next < known.size() && known.get(next).nanos() < duty.cutoffNanos()) {
                reached = Math.max(reached, known.get(next++).position());
            }
            if (duty.position() < reached) {
                violations.add(
                        Promise.FRESH,
                        duty.what() + " " + duty.position() + " though " + reached + " was known, " + duty.span());
            }
        }
    }
}

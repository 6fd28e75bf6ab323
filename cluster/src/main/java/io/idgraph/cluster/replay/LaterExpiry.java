package io.idgraph.cluster.replay;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.state.Bars;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What has expired in a tenant, by the end of its log. A horizon says that only while the policy stands by it: a longer
 * expiry ends the sweep, and leaves the horizon where it was. Only the log's entries, or a {@link Witness}, tell
 * what went below such a withdrawn horizon.
 */
final class LaterExpiry {
    private final long nowMillis;
    private final LaterBars later;
    private Horizons logged;
    private Horizons ofPolicy;
    private long policyKnownAt;

    /** By the removals' policies that are later than the log's last. Like a horizon there, each counts in full. */
    private Horizons pastLog = Horizons.NONE;

    /** Takes the stand-in's own horizons and policy. */
    LaterExpiry(Horizons horizons, Policy policy, LaterBars later) {
        this.later = later;
        nowMillis = later.nowMillis();
        logged = horizons;
        policyKnownAt = later.after();
        ofPolicy = SweepSearch.horizonsAt(policy, nowMillis);
    }

    void follow(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.OfPolicy change) {
                ofPolicy = SweepSearch.horizonsAt(change.policy(), nowMillis);
                policyKnownAt = change.position();
            }
        }
        expiriesAmong(entries).forEach(expiry -> logged = logged.raised(typeOf(expiry), expiry.ts()));
    }

    /** Must come after the log. A witness knows better. */
    void follow(Bars removals) {
        Bars.Expiry expiry = removals.expiry();
        if (expiry != null
                && expiry.position() >= policyKnownAt
                && later.witnesses().isEmpty()) {
            pastLog = pastLog.raisedTo(SweepSearch.horizonsAt(expiry.daysByType(), nowMillis));
        }
    }

    boolean isAnyWithdrawn() {
        return logged.byType().keySet().stream().anyMatch(this::isWithdrawn);
    }

    EventBatch withdrawnAmong(List<LogEntry> entries) {
        var batch = new EventBatch.Builder();
        expiriesAmong(entries).filter(expiry -> isWithdrawn(typeOf(expiry))).forEach(batch::add);
        return batch.build();
    }

    /** A horizon that neither the log nor a witness reaches is of a later policy, and counts in full. */
    Horizons toSweep(Horizons ofRemovals) {
        if (later.wentOnPastLog() && later.witnesses().isEmpty()) {
            return ofRemovals;
        }
        Horizons reached = later.witnesses().stream().map(Witness::horizons).reduce(logged, Horizons::raisedTo);
        Horizons wanted = Horizons.NONE;
        for (Map.Entry<String, Long> horizon : ofRemovals.byType().entrySet()) {
            String type = horizon.getKey();
            long ts = horizon.getValue();
            wanted = wanted.raised(
                    type, ts > of(reached, type) ? ts : Math.min(ts, Math.max(standing(type), of(pastLog, type))));
        }
        return wanted;
    }

    private boolean isWithdrawn(String type) {
        return of(logged, type) > Math.min(of(ofPolicy, type), standing(type));
    }

    /** The highest horizon that a last policy stands by. */
    private long standing(String type) {
        boolean isLogOutdated = later.wentOnPastLog() && !later.witnesses().isEmpty();
        return later.witnesses().stream()
                .mapToLong(witness -> Math.min(
                        of(witness.horizons(), type), of(SweepSearch.horizonsAt(witness.policy(), nowMillis), type)))
                .reduce(isLogOutdated ? Marks.NONE : Math.min(of(logged, type), of(ofPolicy, type)), Math::max);
    }

    private static long of(Horizons horizons, String type) {
        return horizons.byType().getOrDefault(type, Marks.NONE);
    }

    private static Stream<Event> expiriesAmong(List<LogEntry> entries) {
        return entries.stream()
                .flatMap(entry -> entry instanceof LogEntry.OfEvent saved ? Stream.of(saved.event()) : Stream.empty())
                .filter(event -> event.op() == Op.EXPIRE);
    }

    private static String typeOf(Event expiry) {
        return Objects.requireNonNull(expiry.id());
    }
}

package io.idgraph.backup.replay;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.SweepHistory;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.sweep.SweepSearch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What has expired in a tenant since the position to which it goes back. A horizon does not say that: a longer expiry
 * ends the sweep, and leaves the horizon where it was. So a stand-in is swept only as far as a sweep was finished, or as
 * the last policy stands by the horizon. Below a withdrawn one, the log's entries or a {@link Witness} tell what went.
 *
 * <p>Before the sixth edition nothing recorded a sweep's end. Such a horizon counts in full unless those two refute it.
 */
final class LaterExpiry {
    private final long nowMillis;
    private final LaterBars later;

    // Of the stand-in and the log.
    private Horizons logged;
    private Horizons finishedInLog;
    private Policy policy;
    private long policyKnownAt;

    // Of the removals.
    private Horizons highest = Horizons.NONE;
    private Horizons recorded = Horizons.NONE;
    private Horizons finished = Horizons.NONE;
    private Map<String, Integer> lastDays = Map.of();
    private long lastDaysAt;
    private Horizons unrecorded = Horizons.NONE;

    /** By the policies from before the sixth edition that are later than the log's last. Each counts in full. */
    private Horizons ofUnrecordedPolicies = Horizons.NONE;

    /** Takes the stand-in's own horizons and policy. */
    LaterExpiry(Tombstones own, Policy policy, LaterBars later) {
        this.later = later;
        this.policy = policy;
        nowMillis = later.nowMillis();
        logged = own.horizons();
        finishedInLog = own.sweeps().map(SweepHistory::finished).orElse(Horizons.NONE);
        policyKnownAt = later.after();
        later.witnesses()
                .forEach(witness ->
                        followDays(witness.policyAt(), witness.policy().expireAfterDays()));
    }

    void follow(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            if (entry instanceof LogEntry.OfPolicy change) {
                policy = change.policy();
                policyKnownAt = change.position();
            }
        }
        expiriesAmong(entries).forEach(expiry -> {
            logged = logged.raised(typeOf(expiry), expiry.ts());
            if (expiry.is(Flags.ENDS_SWEEP)) {
                finishedInLog = finishedInLog.raised(typeOf(expiry), expiry.ts());
            }
        });
    }

    /** Must come after the log. */
    void follow(Tombstones removals) {
        highest = highest.raisedTo(removals.horizons());
        Tombstones.Expiry expiry = removals.expiry();
        if (expiry != null && expiry.sweeps() != null) {
            SweepHistory sweeps = expiry.sweeps();
            recorded = recorded.raisedTo(removals.horizons());
            finished = finished.raisedTo(sweeps.finished());
            followDays(sweeps.policyAt(), expiry.daysByType());
            if (sweeps.upgradedAt() > policyKnownAt) {
                unrecorded = unrecorded.raisedTo(sweeps.unrecorded());
            }
            return;
        }
        unrecorded = unrecorded.raisedTo(removals.horizons());
        if (expiry != null
                && expiry.position() >= policyKnownAt
                && later.witnesses().isEmpty()) {
            ofUnrecordedPolicies =
                    ofUnrecordedPolicies.raisedTo(SweepSearch.horizonsAt(expiry.daysByType(), nowMillis));
        }
    }

    boolean hasAnyToRepeat() {
        return logged.byType().entrySet().stream()
                .anyMatch(horizon -> mustRepeat(horizon.getKey(), horizon.getValue()));
    }

    /** The log's entries that no sweep of the stand-in is sure to cover. */
    EventBatch toRepeatAmong(List<LogEntry> entries) {
        var batch = new EventBatch.Builder();
        expiriesAmong(entries)
                .filter(expiry -> !expiry.is(Flags.ENDS_SWEEP) && mustRepeat(typeOf(expiry), expiry.ts()))
                .forEach(batch::add);
        return batch.build();
    }

    Horizons toSweep() {
        Horizons wanted = Horizons.NONE;
        for (String type : highest.byType().keySet()) {
            wanted = wanted.raised(type, recordedOf(type)).raised(type, unrecordedOf(type));
        }
        return wanted;
    }

    /** The stand-in must have these horizons, swept or not, so that no redelivery brings back what they took. */
    Horizons toRaise() {
        return recorded;
    }

    private void followDays(long position, Map<String, Integer> daysByType) {
        if (position > lastDaysAt) {
            lastDays = daysByType;
            lastDaysAt = position;
        }
    }

    /** A sweep that the log leaves unfinished may have been called off after it. */
    private boolean mustRepeat(String type, long ts) {
        return isWithdrawn(type)
                || (policy.edition().isAtLeast(Edition.SIXTH)
                        && ts > Math.max(finishedInLog.of(type), Marks.FIRST_DATE));
    }

    private long recordedOf(String type) {
        if (recorded.of(type) == Marks.NONE) {
            return Marks.NONE;
        }
        Map<String, Integer> days = lastDaysAt > policyKnownAt ? lastDays : policy.expireAfterDays();
        long standing = Math.min(
                highest.raisedTo(logged).of(type),
                SweepSearch.horizonsAt(days, nowMillis).of(type));
        boolean areRepeated = isWithdrawn(type) && finished.of(type) <= finishedInLog.of(type);
        return areRepeated
                ? standing
                : Math.max(standing, finished.raisedTo(finishedInLog).of(type));
    }

    /** A horizon that neither the log nor a witness reaches is of a later policy. */
    private long unrecordedOf(String type) {
        long ts = unrecorded.of(type);
        Horizons reached = later.witnesses().stream().map(Witness::horizons).reduce(logged, Horizons::raisedTo);
        return ts > reached.of(type)
                        || (later.wentOnPastLog() && later.witnesses().isEmpty())
                ? ts
                : Math.min(ts, Math.max(standing(type), ofUnrecordedPolicies.of(type)));
    }

    private boolean isWithdrawn(String type) {
        return logged.of(type) > Math.min(horizonOf(policy, type), standing(type));
    }

    /** The highest horizon that the log's last policy or a witness's stands by. */
    private long standing(String type) {
        boolean isLogOutdated = later.wentOnPastLog() && !later.witnesses().isEmpty();
        return later.witnesses().stream()
                .mapToLong(witness -> Math.min(witness.horizons().of(type), horizonOf(witness.policy(), type)))
                .reduce(isLogOutdated ? Marks.NONE : Math.min(logged.of(type), horizonOf(policy, type)), Math::max);
    }

    private long horizonOf(Policy by, String type) {
        return SweepSearch.horizonsAt(by, nowMillis).of(type);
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

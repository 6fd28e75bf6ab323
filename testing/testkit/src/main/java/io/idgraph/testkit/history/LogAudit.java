package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Status;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the log against the writes: every acknowledged event is where its result says, and nothing is
 * there more often than it was sent.
 */
final class LogAudit {

    private record Claim(Event event, Result result) {}

    private final TreeMap<Long, Claim> claims = new TreeMap<>();
    private final Map<Event, Integer> sendsInDoubt = new HashMap<>();
    private final Set<Event> admitted = new HashSet<>();
    private final Set<Event> turnedAway = new HashSet<>();
    private final Violations violations;
    private long acknowledgedEvents;

    LogAudit(List<Write> writes, Timeline timeline, Violations violations) {
        this.violations = violations;
        for (Write write : writes) {
            switch (write.reply()) {
                case ANSWERED -> addAnswered(write, timeline);
                case UNKNOWN -> write.events().forEach(this::addInDoubt);
                case OVERLOADED -> write.events().forEach(event -> turnedAway.add(comparable(event)));
            }
        }
    }

    long acknowledgedEvents() {
        return acknowledgedEvents;
    }

    /** Accounts for one entry, and returns what a client was told for its position, if any was. */
    @Nullable
    Result account(LogEntry logged) {
        Claim claim = claims.remove(logged.position());
        if (claim != null && logged.entry() instanceof Event event && isSame(claim.event(), event)) {
            return claim.result();
        }
        if (claim != null) {
            violations.add(Promise.SAVED, claim.event() + " was acknowledged where the log has " + logged);
        } else if (logged.entry() instanceof Event event && !event.isFromSystem() && !takeSendInDoubt(event)) {
            if (wasSent(event, admitted)) {
                violations.add(Promise.ONCE, logged + " is in the log more often than it was sent");
            } else if (wasSent(event, turnedAway)) {
                violations.add(Promise.EXPLICIT, logged + " was saved though its sender was told that it was not");
            } else {
                violations.add(Promise.PREFIX, logged + " was never sent");
            }
        }
        return null;
    }

    void finish() {
        claims.forEach((position, claim) -> violations.add(
                Promise.SAVED, claim.event() + " was acknowledged at " + position + ", which the log lacks"));
    }

    private void addInDoubt(Event event) {
        admitted.add(comparable(event));
        sendsInDoubt.merge(comparable(event), 1, Integer::sum);
    }

    private boolean takeSendInDoubt(Event logged) {
        return sendsInDoubt.merge(comparable(logged), -1, Integer::sum) >= 0
                || sendsInDoubt.merge(logged.withoutTs(), -1, Integer::sum) >= 0;
    }

    private void addAnswered(Write write, Timeline timeline) {
        if (write.results().size() != write.events().size()) {
            violations.add(Promise.EXPLICIT, "results and events differ in number: " + write);
            return;
        }
        long first = 0;
        long last = 0;
        for (int i = 0; i < write.events().size(); i++) {
            Event event = write.events().get(i);
            Result result = write.results().get(i);
            if (result.outcome().status() == Status.REFUSED) {
                turnedAway.add(comparable(event));
                continue;
            }
            admitted.add(comparable(event));
            acknowledgedEvents++;
            if (result.position() <= last) {
                violations.add(Promise.PREFIX, "saved out of the order given: " + write);
            }
            if (claims.put(result.position(), new Claim(event, result)) != null) {
                violations.add(Promise.SAVED, "two events were acknowledged at " + result.position());
            }
            if (first == 0) {
                first = result.position();
            }
            last = result.position();
        }
        if (first != 0) {
            timeline.addWrite(write.span(), first, last);
        }
    }

    private static boolean isSame(Event sent, Event logged) {
        return comparable(sent).equals(comparable(sent.ts() == Event.NO_TS ? logged.withoutTs() : logged));
    }

    private static boolean wasSent(Event logged, Set<Event> sent) {
        return sent.contains(comparable(logged)) || sent.contains(logged.withoutTs());
    }

    /** Only links, unlinks and releases have a time that means anything. */
    private static Event comparable(Event event) {
        return event.op() == Op.LINK || event.op() == Op.UNLINK || event.op() == Op.RELEASE ? event : event.withoutTs();
    }
}

package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Judges one tenant's history. The log says what order the system chose, so no search for an order is
 * needed: the checker replays it through the model, and stops at each answer's position to compare.
 */
public final class Checker {
    private final Violations violations = new Violations();
    private final IdNames names = new IdNames(violations);
    private final Set<Event> delivered = new HashSet<>();
    private final Map<Event, Set<String>> leftDue = new HashMap<>();
    private final List<LogEntry> log;

    private Checker(History history) {
        this.log = history.plainLog();
    }

    /** A history with fewer acknowledged events or answered reads than given here proves too little, and fails. */
    public static Verdict check(History history, long leastEvents, long leastReads) {
        return new Checker(history).judge(history, leastEvents, leastReads);
    }

    /** Only holds the log against the writes, for a history that is too long for the model. */
    public static Violations audit(History history) {
        var violations = new Violations();
        var audit = new LogAudit(history.writes(), new Timeline(violations), violations);
        history.plainLog().forEach(audit::account);
        audit.finish();
        return violations;
    }

    private Verdict judge(History history, long leastEvents, long leastReads) {
        List<Read> reads = history.reads();
        var timeline = new Timeline(violations);
        var audit = new LogAudit(history.writes(), timeline, violations);
        reads.forEach(read -> timeline.addRead(read.span(), read.atLeast(), read.asOf()));
        timeline.verify();

        var feed = new ChangeFeedCheck(history.changePages(), history.isSettled(), names, violations);
        var replay = new Replay(violations, names);
        var repair = new RepairCheck(replay.model(), history, violations);
        var unnamedYet = new ArrayList<Read>();
        Iterator<LogEntry> shown = history.log().iterator();
        walk(
                reads,
                entry -> {
                    int heldBefore = replay.model().heldCount();
                    Runnable apply = () -> Concealed.around(
                            entry,
                            shown.next(),
                            replay.model(),
                            violations,
                            () -> replay.apply(entry, audit.account(entry)));
                    if (history.isSettled()) {
                        repair.around(entry, apply);
                    } else {
                        apply.run();
                    }
                    verifyRedelivery(entry, replay.model(), heldBefore);
                    feed.verify(entry.position(), replay.model());
                },
                read -> {
                    if (read.answer() instanceof Read.ById byId && names.numberOf(byId.id()) == null) {
                        unnamedYet.add(read);
                    } else {
                        replay.verify(read.answer());
                    }
                });
        audit.finish();
        feed.finish();
        repair.finish();
        verifyWithAllNamesKnown(unnamedYet);

        if (audit.acknowledgedEvents() < leastEvents || reads.size() < leastReads) {
            violations.add(
                    Promise.ENOUGH_TRAFFIC, "wanted at least " + leastEvents + " events and " + leastReads + " reads");
        }
        long changes = history.changePages().stream()
                .mapToLong(page -> page.changes().size())
                .sum();
        long unanswered = history.writes().stream()
                .filter(write -> write.reply() != Write.Reply.ANSWERED)
                .count();
        return new Verdict(violations, audit.acknowledgedEvents(), reads.size(), changes, unanswered);
    }

    /** The system could agree with the model, and both break this promise. */
    private void verifyRedelivery(LogEntry logged, Model model, int heldBefore) {
        if (!(logged.entry() instanceof Event event) || event.op() == Op.DETACH) {
            return;
        }
        boolean isFirst = delivered.add(event.op() == Op.LINK || event.op() == Op.EXPIRE ? event : event.withoutTs());
        boolean finishesExpiry = event.op() == Op.EXPIRE && finishesExpiry(event, model);
        if (!isFirst && !finishesExpiry && (!model.lastChanges().isEmpty() || model.heldCount() != heldBefore)) {
            violations.add(Promise.ONCE, logged + " was a redelivery, and changed holds or " + model.lastChanges());
        }
    }

    /**
     * An expiry leaves a due identifier that has a held partner which it does not name. The sweep may name
     * that identifier again in an equal entry, which may remove it and nothing else.
     */
    private boolean finishesExpiry(Event expiry, Model model) {
        Set<String> left = leftDue.put(expiry, model.dueUnder(expiry));
        return left != null
                && !left.isEmpty()
                && model.lastChanges().stream()
                        .allMatch(change -> !change.removed().isEmpty() && left.containsAll(change.removed()));
    }

    /** A lagging replica may be asked for an ID that its client learned at a later position. */
    private void verifyWithAllNamesKnown(List<Read> reads) {
        if (reads.isEmpty()) {
            return;
        }
        var replay = new Replay(violations, names);
        walk(reads, entry -> replay.apply(entry, null), read -> replay.verify(read.answer()));
    }

    /** Visits the log in order, and each read right after the last entry of its prefix. */
    private void walk(Collection<Read> reads, Consumer<LogEntry> onEntry, Consumer<Read> onRead) {
        Queue<Read> waiting = new ArrayDeque<>(
                reads.stream().sorted(Comparator.comparingLong(Read::asOf)).toList());
        long end = 0;
        for (LogEntry entry : log) {
            while (!waiting.isEmpty() && waiting.element().asOf() < entry.position()) {
                onRead.accept(waiting.remove());
            }
            onEntry.accept(entry);
            end = entry.position();
        }
        for (Read read : waiting) {
            if (read.asOf() <= end) {
                onRead.accept(read);
            } else {
                violations.add(Promise.SAVED, "a read saw position " + read.asOf() + " but the log ends at " + end);
            }
        }
    }
}

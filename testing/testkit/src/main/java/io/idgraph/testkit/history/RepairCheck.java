package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Automatic repair runs within 10 seconds of its cause. A retry or part must have been due at the position that its ID
 * names, where its search read the tenant. Whatever stays due must be logged in time. The rate of a person's many
 * partners is not judged.
 */
final class RepairCheck {
    private static final long DELAY_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

    /** @param forSize whether it is a block for more partners than a profile may have */
    private record Debt(long cause, boolean forSize) {}

    private final Model model;
    private final ServingClock clock;
    private final Violations violations;
    private final Set<Event> everHubs = new HashSet<>();
    private final Set<Long> foundDue = new HashSet<>();
    private final Map<Event, Debt> owed = new HashMap<>();

    /** Retries and parts, by the position of their search. */
    private final Queue<LogEntry> coming = new ArrayDeque<>();

    private long position;

    RepairCheck(Model model, History history, Violations violations) {
        this.model = model;
        this.violations = violations;
        clock = new ServingClock(history.writes());
        history.log().stream()
                .filter(logged ->
                        logged.entry() instanceof Event event && event.isAutomatic() && event.op() != Op.BLOCK)
                .sorted(Comparator.comparingLong(RepairCheck::searchedAt))
                .forEach(coming::add);
    }

    /** @param apply gives the entry to the model */
    void around(LogEntry logged, Runnable apply) {
        while (!coming.isEmpty() && searchedAt(coming.element()) < logged.position()) {
            judgeSearch(coming.remove());
        }
        position = logged.position();
        collectOverdue();
        List<String> named = List.of();
        if (logged.entry() instanceof Event event) {
            named = event.identifiers();
            if (event.isAutomatic()) {
                verify(logged, event);
            }
        }
        List<Integer> partnersBefore = named.stream().map(model::partnersOf).toList();
        apply.run();
        for (int i = 0; i < named.size(); i++) {
            if (model.partnersOf(named.get(i)) > partnersBefore.get(i)) {
                noteNewPartner(named.get(i));
            }
        }
        for (List<Event> step = model.nextRepairs(); !step.isEmpty(); step = model.nextRepairs()) {
            step.forEach(entry -> owe(task(entry), false));
        }
        owed.entrySet().removeIf(debt -> !isStillDue(debt.getKey(), debt.getValue()));
    }

    void finish() {
        owed.forEach((task, debt) ->
                violations.add(Promise.REPAIR, "repair never sent " + task + ", due since " + debt.cause));
    }

    private void judgeSearch(LogEntry logged) {
        Event entry = (Event) logged.entry();
        boolean isDue = entry.op() == Op.PART
                ? model.isDue(entry)
                : model.causeOf(entry).stream().anyMatch(this::isRecent);
        if (isDue) {
            foundDue.add(logged.position());
        }
    }

    private void verify(LogEntry logged, Event entry) {
        owed.remove(task(entry));
        boolean wasDue = entry.op() == Op.BLOCK ? everHubs.contains(task(entry)) : foundDue.remove(position);
        if (!wasDue || !model.policy().autoRepair()) {
            violations.add(Promise.REPAIR, logged + " was not due");
        }
        if (entry.op() == Op.BLOCK && entry.identifiers().stream().anyMatch(model::wasEverUnblocked)) {
            violations.add(Promise.REPAIR, logged + " follows an unblock");
        }
    }

    private void collectOverdue() {
        owed.entrySet().removeIf(each -> {
            long cause = each.getValue().cause;
            boolean isLate = !isRecent(cause);
            if (isLate) {
                violations.add(
                        Promise.REPAIR,
                        each.getKey() + " was due from " + cause + ", and 10 seconds had passed by " + position);
            }
            return isLate;
        });
    }

    private boolean isRecent(long cause) {
        return clock.nanosBetween(cause, position) <= DELAY_NANOS_MAX;
    }

    private boolean isStillDue(Event task, Debt debt) {
        if (task.op() == Op.RETRY) {
            return model.causeOf(task).stream().anyMatch(cause -> cause >= debt.cause);
        }
        return debt.forSize ? isTooLarge(task.identifiers().getFirst()) : model.isDue(task);
    }

    private void owe(Event task, boolean forSize) {
        owed.putIfAbsent(task, new Debt(position, forSize));
        if (task.op() == Op.BLOCK) {
            everHubs.add(task);
        }
    }

    private void noteNewPartner(String identifier) {
        if (isTooLarge(identifier)) {
            Event block = task(Event.of(Op.BLOCK, "", identifier));
            everHubs.add(block);
            if (!model.isPersonal(identifier)) {
                owe(block, true);
            }
        }
    }

    private boolean isTooLarge(String identifier) {
        return model.policy().autoRepair()
                && model.mayBeBlocked(identifier)
                && model.partnersOf(identifier) > model.policy().maxProfileSize();
    }

    /** The same for each spelling, time and ID. */
    private Event task(Event entry) {
        List<String> hashed = entry.identifiers().stream()
                .map(each ->
                        each.startsWith("email:") && model.policy().hashedEmails() ? Identifiers.hashed(each) : each)
                .toList();
        return new Event(entry.op(), null, Event.NO_TS, hashed);
    }

    /** An ID that names no position counts as naming the tenant's start, when nothing is due. */
    private static long searchedAt(LogEntry logged) {
        String id = String.valueOf(((Event) logged.entry()).id());
        return id.matches("auto-(retry|part)-\\d+") ? Long.parseLong(id.substring(id.lastIndexOf('-') + 1)) : 0;
    }
}

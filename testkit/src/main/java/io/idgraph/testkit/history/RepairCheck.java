package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Automatic repair runs some time after its cause. So each of its entries must have been due at some time, and whatever
 * has been due ever since its cause must be done by the end. The rate of a person's many partners is not judged.
 */
final class RepairCheck {
    private static final String RETRY_ID = "auto-retry-";

    private final Model model;
    private final Violations violations;
    private final Set<Event> everDue = new HashSet<>();
    private final Set<Event> owed = new HashSet<>();
    private final Set<Event> owedForSize = new HashSet<>();

    /** By the position at which their search read the tenant. */
    private final Queue<Event> comingRetries = new ArrayDeque<>();

    RepairCheck(Model model, List<LogEntry> log, Violations violations) {
        this.model = model;
        this.violations = violations;
        log.stream()
                .map(LogEntry::entry)
                .filter(entry -> entry instanceof Event event && event.op() == Op.RETRY && event.isAutomatic())
                .map(Event.class::cast)
                .sorted(Comparator.comparingLong(RepairCheck::searchedAt))
                .forEach(comingRetries::add);
    }

    /** @param apply gives the entry to the model */
    void around(LogEntry logged, Runnable apply) {
        // A pair may have been held or freed only between the unblock or split and the search.
        while (!comingRetries.isEmpty() && searchedAt(comingRetries.element()) < logged.position()) {
            Event retry = comingRetries.remove();
            if (model.isDue(retry) || isHeldAfterAnUnblock(retry)) {
                everDue.add(task(retry));
            }
        }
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
            step.stream().map(this::task).forEach(task -> {
                everDue.add(task);
                owed.add(task);
            });
        }
        owed.removeIf(task -> !model.isDue(task));
        owedForSize.removeIf(task -> !isTooLarge(task.identifiers().getFirst()));
    }

    void finish() {
        owed.addAll(owedForSize);
        owed.forEach(task -> violations.add(Promise.REPAIR, "repair never sent " + task));
    }

    private void verify(LogEntry logged, Event entry) {
        if (!everDue.contains(task(entry))) {
            violations.add(Promise.REPAIR, logged + " was never due");
        }
        if (entry.op() == Op.BLOCK && entry.identifiers().stream().anyMatch(model::wasEverUnblocked)) {
            violations.add(Promise.REPAIR, logged + " follows an unblock");
        }
    }

    private boolean isHeldAfterAnUnblock(Event retry) {
        return model.isHeldWithoutABlock(retry.pairs().getFirst())
                && retry.identifiers().stream().anyMatch(model::wasEverUnblocked);
    }

    private void noteNewPartner(String identifier) {
        if (isTooLarge(identifier)) {
            Event block = task(Event.of(Op.BLOCK, "", identifier));
            everDue.add(block);
            if (!model.isPersonal(identifier)) {
                owedForSize.add(block);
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

    private static long searchedAt(Event retry) {
        String id = String.valueOf(retry.id());
        return id.startsWith(RETRY_ID) ? Long.parseLong(id.substring(RETRY_ID.length())) : 0;
    }
}

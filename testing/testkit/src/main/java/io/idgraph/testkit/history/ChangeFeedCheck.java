package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Model;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/** Compares pages of the change feed with the model's changes, position by position. */
final class ChangeFeedCheck {
    private final Queue<ChangePage> waiting = new ArrayDeque<>();
    private final List<Queue<Change<String>>> open = new ArrayList<>();
    private final boolean reachesTheEnd;
    private final IdNames names;
    private final Violations violations;

    ChangeFeedCheck(List<ChangePage> pages, boolean reachesTheEnd, IdNames names, Violations violations) {
        pages.stream().sorted(Comparator.comparingLong(ChangePage::after)).forEach(waiting::add);
        this.reachesTheEnd = reachesTheEnd;
        this.names = names;
        this.violations = violations;
    }

    /** Call after each log entry is applied to the model. */
    void verify(long position, Model model) {
        while (!waiting.isEmpty() && waiting.element().after() < position) {
            open.add(new ArrayDeque<>(waiting.remove().changes()));
        }
        open.removeIf(Queue::isEmpty);
        if (open.isEmpty()) {
            if (reachesTheEnd && !model.lastChanges().isEmpty()) {
                violations.add(Promise.PREFIX, "at " + position + " the feed lacks " + model.lastChanges());
            }
            return;
        }
        List<Change<Long>> expected = model.lastChanges();
        for (Queue<Change<String>> page : open) {
            var seen = new ArrayList<Change<String>>();
            while (!page.isEmpty() && page.element().position() <= position) {
                seen.add(page.remove());
            }
            if (seen.size() != expected.size() || !expected.stream().allMatch(change -> isAmong(change, seen))) {
                violations.add(
                        Promise.PREFIX, "at " + position + " the feed has " + seen + " but should have " + expected);
            }
        }
    }

    void finish() {
        waiting.forEach(page -> open.add(new ArrayDeque<>(page.changes())));
        open.stream()
                .flatMap(Queue::stream)
                .forEach(change -> violations.add(Promise.SAVED, change + " lies beyond the log's end"));
    }

    private boolean isAmong(Change<Long> expected, List<Change<String>> seen) {
        for (Change<String> change : seen) {
            if (!change.moved().keySet().equals(expected.moved().keySet())
                    || !change.removed().equals(expected.removed())) {
                continue;
            }
            expected.moved()
                    .forEach((identifier, number) -> names.bind(
                            number, Objects.requireNonNull(change.moved().get(identifier)), expected.position()));
            return change.position() == expected.position()
                    && change.kind() == expected.kind()
                    && agree(expected.from(), change.from())
                    && agree(expected.to(), change.to());
        }
        return false;
    }

    /** A feed that is joined late may mention IDs that nothing has named yet. */
    private boolean agree(Set<Long> numbers, Set<String> ids) {
        return numbers.size() == ids.size()
                && numbers.stream().map(names::nameOf).filter(Objects::nonNull).allMatch(ids::contains);
    }
}

package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Model;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Compares pages of the change feed with the model's changes, position by position, and a mirror of them with each export. */
final class ChangeFeedCheck {
    private record Open(Queue<Change<String>> changes, long asOf) {
        Open(ChangePage page) {
            this(new ArrayDeque<>(page.changes()), page.asOf());
        }
    }

    private final Queue<ChangePage> waiting = new ArrayDeque<>();
    private final List<Open> open = new ArrayList<>();
    private final IdNames names;
    private final Violations violations;

    /** Null from a change that no page has until the next export. */
    private @Nullable Mirror mirror = Mirror.empty();

    ChangeFeedCheck(List<ChangePage> pages, IdNames names, Violations violations) {
        pages.stream().sorted(Comparator.comparingLong(ChangePage::after)).forEach(waiting::add);
        this.names = names;
        this.violations = violations;
    }

    /** Call after each log entry is applied to the model. */
    void verify(long position, Model model) {
        while (!waiting.isEmpty() && waiting.element().after() < position) {
            open.add(new Open(waiting.remove()));
        }
        open.removeIf(page -> page.changes.isEmpty() && page.asOf < position);
        if (open.isEmpty()) {
            mirror = mirror == null || model.lastChanges().isEmpty() ? mirror : null;
            return;
        }
        List<Change<Long>> expected = model.lastChanges();
        boolean mirrored = false;
        for (Open each : open) {
            Queue<Change<String>> page = each.changes;
            var seen = new ArrayList<Change<String>>();
            while (!page.isEmpty() && page.element().position() <= position) {
                seen.add(page.remove());
            }
            if (seen.size() != expected.size() || !expected.stream().allMatch(change -> isAmong(change, seen))) {
                violations.add(
                        Promise.PREFIX, "at " + position + " the feed has " + seen + " but should have " + expected);
            }
            if (mirror != null && !mirrored) {
                seen.forEach(mirror::apply);
                mirrored = true;
            }
        }
    }

    /** Call when the model is at the export's position. */
    void verify(Read.Export export, long position) {
        Mirror exported = Mirror.of(export);
        if (mirror != null && !mirror.equals(exported)) {
            violations.add(
                    Promise.STABLE, "at " + position + " the feed gives " + mirror + " but the export " + exported);
        }
        mirror = exported;
    }

    void finish() {
        waiting.forEach(page -> open.add(new Open(page)));
        open.stream()
                .flatMap(page -> page.changes.stream())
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
                    && names.agree(expected.from(), change.from())
                    && names.agree(expected.to(), change.to())
                    && names.agree(expected.gone(), change.gone())
                    && agree(expected.redirects(), change.redirects());
        }
        return false;
    }

    private boolean agree(Map<Long, Long> expected, Map<String, String> redirects) {
        return names.agree(expected.keySet(), redirects.keySet())
                && expected.entrySet().stream().allMatch(redirect -> {
                    String old = names.nameOf(redirect.getKey());
                    return old == null || Objects.equals(redirects.get(old), names.nameOf(redirect.getValue()));
                });
    }
}

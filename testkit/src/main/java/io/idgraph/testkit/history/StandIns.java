package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Expiry;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The log shows a keyed hash in place of an erased identifier. This finds the identifier again in what was sent, for
 * the model, and checks that the log hides just what it should.
 */
public final class StandIns {
    private static final String PREFIX = "#erased:";

    private record Name(Op op, @Nullable String id) {}

    private final Map<Name, List<Event>> sent = new HashMap<>();
    private final Map<Long, List<String>> hiddenAt = new HashMap<>();
    private final List<LogEntry> restored = new ArrayList<>();

    public StandIns(History history) {
        List<LogEntry> log = history.log();
        if (log.stream().anyMatch(StandIns::hasAny)) {
            history.writes().stream()
                    .flatMap(write -> write.events().stream())
                    .forEach(event -> sent.computeIfAbsent(new Name(event.op(), event.id()), _ -> new ArrayList<>(1))
                            .add(event));
        }
        log.forEach(logged -> restored.add(hasAny(logged) ? restore(logged) : logged));
    }

    public static boolean isOne(String identifier) {
        return identifier.startsWith(PREFIX);
    }

    /** The log with the identifiers that were sent. The system's own entries keep their stand-ins. */
    public List<LogEntry> restoredLog() {
        return restored;
    }

    /** Call after each entry of the restored log is applied to the model. */
    void verify(LogEntry logged, Model model, Violations violations) {
        List<String> hidden = hiddenAt.getOrDefault(logged.position(), List.of());
        List<String> named = switch (logged.entry()) {
            case Event event when event.op() != Op.ERASE -> event.identifiers();
            case Expiry expiry -> expiry.identifiers();
            default -> List.of();
        };
        for (String identifier : named) {
            if (model.mustHide(identifier) && !hidden.contains(identifier)) {
                violations.add(Promise.FORGOTTEN, logged + " shows " + identifier + ", which was erased");
            } else if (hidden.contains(identifier) && !model.wasEverErased(identifier)) {
                violations.add(Promise.SAVED, logged + " hides " + identifier + ", which was never erased");
            }
        }
    }

    private static boolean hasAny(LogEntry logged) {
        return logged.entry() instanceof Event event
                && event.identifiers().stream().anyMatch(StandIns::isOne);
    }

    private static boolean hasStandInFor(String identifier, Event logged) {
        String start = PREFIX + Identifiers.typeOf(identifier).replace("_sha256", "") + ":";
        return logged.identifiers().stream().anyMatch(each -> each.startsWith(start));
    }

    private LogEntry restore(LogEntry logged) {
        Event event = (Event) logged.entry();
        List<String> shown =
                event.identifiers().stream().filter(each -> !isOne(each)).toList();
        for (Event candidate : sent.getOrDefault(new Name(event.op(), event.id()), List.of())) {
            List<String> all = candidate.identifiers();
            List<String> hidden =
                    all.stream().filter(each -> !shown.contains(each)).toList();
            if (all.size() == event.identifiers().size()
                    && all.containsAll(shown)
                    && hidden.stream().allMatch(each -> hasStandInFor(each, event))) {
                hiddenAt.put(logged.position(), hidden);
                return new LogEntry(logged.position(), event.naming(all), logged.newPairs());
            }
        }
        return logged;
    }
}

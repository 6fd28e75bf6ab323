package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The log shows an erased value by a hash whose key no client has. So such entries are matched with what was sent. */
final class Concealed {
    private static final String PREFIX = "#erased:";

    private Concealed() {}

    /** An entry that fits no event stays as it is. */
    static List<LogEntry> revealed(List<LogEntry> log, List<Write> writes) {
        if (log.stream().noneMatch(logged -> logged.entry() instanceof Event event && hasAny(event))) {
            return log;
        }
        Map<Long, Event> acknowledged = new HashMap<>();
        Map<Long, Set<Event>> byTime = new HashMap<>();
        for (Write write : writes) {
            write.events()
                    .forEach(event -> byTime.computeIfAbsent(event.ts(), _ -> new LinkedHashSet<>())
                            .add(event));
            for (int i = 0; i < Math.min(write.results().size(), write.events().size()); i++) {
                acknowledged.put(
                        write.results().get(i).position(), write.events().get(i));
            }
        }
        return log.stream()
                .map(logged -> logged.entry() instanceof Event shown && hasAny(shown)
                        ? Stream.concat(
                                        Stream.ofNullable(acknowledged.get(logged.position())),
                                        Stream.of(shown.ts(), Event.NO_TS)
                                                .flatMap(ts -> byTime.getOrDefault(ts, Set.of()).stream()))
                                .filter(sent -> fits(sent, shown))
                                .findFirst()
                                .map(sent -> new LogEntry(logged.position(), shown.with(sent.id(), sent.identifiers())))
                                .orElse(logged)
                        : logged)
                .toList();
    }

    /** Checks that the log concealed just those values that were erased before the entry, and do not count in it. */
    static void around(LogEntry plain, LogEntry shown, Model model, Violations violations, Runnable apply) {
        if (!(plain.entry() instanceof Event sent && shown.entry() instanceof Event seen)) {
            apply.run();
            return;
        }
        boolean sees = sent.op() == Op.LINK || sent.op() == Op.RELEASE;
        List<String> expected = new ArrayList<>(plainOf(sent));
        expected.removeIf(each -> sees && model.isBelowFloor(each, sent.ts()));
        List<String> erased = expected.stream().filter(model::isErased).toList();
        apply.run();
        expected.removeIf(each -> erased.contains(each) && model.isErased(each));
        if (!expected.equals(plainOf(seen))
                && !(sent.isFromSystem() && (sent.op() == Op.ERASE || sent.op() == Op.UNSUPPRESS))) {
            violations.add(Promise.PREFIX, shown + " should show just " + expected);
        }
    }

    private static boolean fits(Event sent, Event shown) {
        return sent.with(null, List.of())
                        .withoutTs()
                        .equals(shown.with(null, List.of()).withoutTs())
                && (Objects.equals(sent.id(), shown.id())
                        || String.valueOf(shown.id()).startsWith(PREFIX))
                && sent.identifiers().size() == shown.identifiers().size()
                && sent.identifiers().containsAll(plainOf(shown));
    }

    private static boolean hasAny(Event event) {
        return event.identifiers().stream().anyMatch(each -> each.startsWith(PREFIX));
    }

    private static List<String> plainOf(Event event) {
        return event.identifiers().stream()
                .filter(each -> !each.startsWith(PREFIX))
                .toList();
    }
}

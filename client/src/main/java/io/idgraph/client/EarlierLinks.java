package io.idgraph.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells until when a pair had been linked before. Entries of the fourth edition do not say, so it follows the log. */
final class EarlierLinks {
    static final long UNKNOWN = -1;

    private static final long LINKED = Long.MAX_VALUE;

    private final PairNames names;
    private final Map<String, Long> blockedAt = new HashMap<>();
    private final Set<String> parted = new HashSet<>();

    // Only of the traced pairs, since all would not fit in memory.
    private final Map<String, List<List<String>>> byEnd = new HashMap<>();
    private final Map<List<String>, Long> linkedUntil = new HashMap<>();

    EarlierLinks(PairNames names) {
        this.names = names;
    }

    void trace(List<String> name, boolean fromFirstEntry) {
        linkedUntil.put(name, fromFirstEntry ? 0 : UNKNOWN);
        name.forEach(
                end -> byEnd.computeIfAbsent(end, unused -> new ArrayList<>()).add(name));
    }

    /** Must come after the questions on this entry. */
    void follow(LogEntry entry) {
        switch (entry.op()) {
            case "block" ->
                entry.identifiers().forEach(each -> blockedAt.putIfAbsent(names.of(each), entry.position()));
            case "part" -> names.of(entry.identifiers()).forEach(end -> part(end, entry.position()));
            case "unlink" -> set(entry.allPairs(), 0);
            default -> {
                set(entry.linked(), LINKED);
                set(entry.held(), 0);
            }
        }
    }

    /** For a pair that the entry links. It may be 0 if that was before all the entries that were followed. */
    long beforeLink(LogEntry entry, List<String> pair) {
        return entry.stateOf(pair).map(LogEntry.Before::linkedUntil).orElseGet(() -> {
            List<String> name = names.of(pair);
            if (entry.wereCut().contains(pair)) {
                return Math.max(blockedAt.getOrDefault(name.get(0), 0L), blockedAt.getOrDefault(name.get(1), 0L));
            }
            boolean mayBeParted =
                    entry.wereHeld().contains(pair) && name.stream().anyMatch(parted::contains);
            return mayBeParted ? linkedUntil.getOrDefault(name, UNKNOWN) : 0L;
        });
    }

    /** For a pair of an unlink or a hold. A part need not have taken it. */
    long beforeCut(LogEntry entry, List<String> pair) {
        long until = linkedUntil.getOrDefault(names.of(pair), UNKNOWN);
        return entry.stateOf(pair)
                .map(LogEntry.Before::linkedUntil)
                .orElse(until == LINKED ? entry.position() : until == 0 ? 0 : UNKNOWN);
    }

    private void part(String end, long position) {
        parted.add(end);
        byEnd.getOrDefault(end, List.of()).forEach(name -> linkedUntil.replace(name, LINKED, position));
    }

    private void set(List<List<String>> pairs, long until) {
        if (!linkedUntil.isEmpty()) {
            pairs.forEach(pair -> linkedUntil.replace(names.of(pair), until));
        }
    }
}

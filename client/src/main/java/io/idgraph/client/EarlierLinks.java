package io.idgraph.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells until when a pair had been linked before. Entries of the fourth edition do not say, so it follows their cuts. */
final class EarlierLinks {
    static final long UNKNOWN = -1;

    private final PairNames names;
    private final Map<String, Long> blockedAt = new HashMap<>();
    private final Set<String> parted = new HashSet<>();

    EarlierLinks(PairNames names) {
        this.names = names;
    }

    void follow(LogEntry entry) {
        if (entry.op().equals("block")) {
            entry.identifiers().forEach(each -> blockedAt.putIfAbsent(names.of(each), entry.position()));
        } else if (entry.op().equals("part")) {
            parted.addAll(names.of(entry.identifiers()));
        }
    }

    /** For a pair that the entry has linked. It may be 0 if that was before all the entries that were followed. */
    long endOf(LogEntry entry, List<String> pair) {
        for (LogEntry.LinkedUntil known : entry.linkedUntil()) {
            if (known.pair().equals(pair)) {
                return known.position();
            }
        }
        if (entry.wereCut().contains(pair)) {
            return names.of(pair).stream()
                    .mapToLong(end -> blockedAt.getOrDefault(end, 0L))
                    .max()
                    .orElseThrow();
        }
        return entry.wereHeld().contains(pair) && names.of(pair).stream().anyMatch(parted::contains) ? UNKNOWN : 0;
    }
}

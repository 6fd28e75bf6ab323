package io.idgraph.backup.archive;

import io.idgraph.backup.archive.ArchivedBars.Kind;
import io.idgraph.backup.archive.ArchivedBars.Name;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which positions a folder of removals covers. An unchained object is taken to follow the others without a gap.
 *
 * @param unreadable with the reasons, as far as the objects have been read
 */
public record BarsChain(List<Name> names, Map<Name, String> unreadable) {
    /** The position up to which no change is known to be missing. */
    public long completeThrough() {
        return flawsAfter(0).isEmpty() ? furthest() : provenThrough();
    }

    /** The same if only chained objects count. */
    public long provenThrough() {
        return reachFrom(0, Name::isChained);
    }

    /** The position up to which the folder once had every change. */
    public long furthest() {
        return names.stream()
                .mapToLong(name -> name.is(Kind.PART) ? name.after() : name.position())
                .max()
                .orElse(0);
    }

    /** Why some changes after a position may be missing. An object that others cover is not needed. */
    public List<String> flawsAfter(long position) {
        long proven = reachFrom(position, Name::isChained);
        long reach = reachFrom(position, _ -> true);
        List<String> damage = unreadable.entrySet().stream()
                .filter(entry -> entry.getKey().position() > (entry.getKey().isChained() ? reach : proven))
                .map(Map.Entry::getValue)
                .toList();
        return damage.isEmpty() && reach < furthest()
                ? List.of("the archive lacks an object of its removals after position " + reach)
                : damage;
    }

    private long reachFrom(long position, Predicate<Name> counts) {
        List<Name> sound =
                names.stream().filter(name -> !unreadable.containsKey(name)).toList();
        Map<String, Long> parts = sound.stream()
                .filter(name -> name.is(Kind.PART))
                .collect(Collectors.groupingBy(Name::copy, Collectors.counting()));
        long reach = position;
        for (Name last : sound.stream()
                .filter(counts)
                .sorted(Comparator.comparingLong(Name::after))
                .toList()) {
            if (!last.is(Kind.PART) && last.after() <= reach && parts.getOrDefault(last.copy(), 0L) >= last.index()) {
                reach = Math.max(reach, last.position());
            }
        }
        return reach;
    }
}

package io.idgraph.testkit.model;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What is blocked, and what was ever unblocked, by key. Times before 1970 count as 0. */
final class Blocks {
    private final Map<String, Long> since = new HashMap<>();
    private final Set<String> everLifted = new HashSet<>();
    private final Map<String, String> listedAs = new HashMap<>();

    void add(String key, String name, long ts) {
        listedAs.putIfAbsent(key, name);
        since.merge(key, Math.max(ts, 0), Math::max);
    }

    /** Returns false if a newer block stays. */
    boolean lift(String key, String name, long ts) {
        listedAs.putIfAbsent(key, name);
        if (since.getOrDefault(key, 0L) > Math.max(ts, 0)) {
            return false;
        }
        since.remove(key);
        everLifted.add(key);
        return true;
    }

    void respell(String key, String address) {
        listedAs.replace(key, address);
    }

    boolean has(Member member) {
        return since.containsKey(member.key);
    }

    boolean hasAnEndOf(Claim claim) {
        return has(claim.first) || has(claim.second);
    }

    boolean wasEverLifted(Member member) {
        return everLifted.contains(member.key);
    }

    Set<String> names(Predicate<String> isListed) {
        return since.keySet().stream()
                .filter(isListed)
                .map(key -> listedAs.getOrDefault(key, key))
                .collect(Collectors.toSet());
    }
}

package io.idgraph.checks.recorded;

import io.idgraph.testkit.history.Promise;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The end of a tenant's history that the cluster was made to lose. No position or ID of it may be given out again. */
record Loss(String tenant, long keptEnd, long lostEnd, Set<Long> positions, Set<String> ids) {
    private static final long EXACT_IN_JSON_MAX = (1L << 53) - 1;

    static Loss of(Recording lost, long keptEnd) {
        Set<String> ids = new HashSet<>();
        lost.changes.forEach(change -> ids.addAll(change.to()));
        lost.changes.stream()
                .filter(change -> change.position() <= keptEnd)
                .forEach(change -> ids.removeAll(change.to()));
        ids.forEach(_ -> lost.count("lost IDs"));
        return new Loss(
                lost.tenant(),
                keptEnd,
                lost.end(),
                Set.copyOf(lost.log.tailMap(keptEnd, false).keySet()),
                ids);
    }

    void judge(Recording later) {
        Set<Long> reused = later.log.subMap(keptEnd, false, lostEnd, true).keySet();
        later.require(Promise.STABLE, reused.isEmpty(), () -> "lost positions are in use: " + reused);
        List<String> reusedIds = later.changes.stream()
                .flatMap(change -> change.to().stream())
                .filter(ids::contains)
                .toList();
        later.require(Promise.STABLE, reusedIds.isEmpty(), () -> "lost IDs are in use: " + reusedIds);
        later.require(Promise.STABLE, later.end() <= EXACT_IN_JSON_MAX, () -> "a position has passed 2^53");
        for (Exchange call : later.exchanges) {
            if (call.isPage() && positions.contains(call.after()) && !call.mayBeRetried()) {
                later.count("reads after a lost position");
                later.require(Promise.EXPLICIT, call.status() == 410, () -> call + " after the lost " + call.after());
            }
        }
    }
}

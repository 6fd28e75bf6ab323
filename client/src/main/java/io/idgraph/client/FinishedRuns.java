package io.idgraph.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a plan's pairs an earlier run has finished with. Their welds must not be sought again: the log does not
 * say what a block or a removal has cut since, so a right pair could look as if it had needed the wrong one.
 */
final class FinishedRuns {
    /** The positions at which the first and the last such run ended. */
    record Ends(long first, long last) {
        Ends and(Ends other) {
            return new Ends(Math.min(first, other.first), Math.max(last, other.last));
        }

        /** Whether a pair was away during all those runs, so that none could judge it. */
        boolean missed(long cutAt, long returnedAt) {
            return cutAt < first && last < returnedAt;
        }
    }

    private final PairNames names;
    private final Map<List<String>, Ends> byName = new HashMap<>();

    /** The log must reach past the present run's unlinks, since a pair that it newly retracts is unfinished. */
    FinishedRuns(Revert plan, Stream<LogEntry> log) {
        names = plan.names();
        Map<List<String>, Set<@Nullable String>> senders = new HashMap<>();
        log.forEach(entry -> {
            Stream.concat(entry.linked().stream(), entry.held().stream())
                    .filter(pair -> plan.reverts(entry) && plan.undoes(entry, pair))
                    .forEach(pair -> senders.computeIfAbsent(names.of(pair), unused -> new HashSet<>())
                            .add(entry.keyId()));
            if (entry.op().equals("unlink") && plan.hasSent(entry)) {
                byName.remove(names.of(entry.identifiers()));
            }
            RevertEnd.in(entry)
                    .ifPresent(end -> plan.wrongPairs().stream()
                            .filter(wrong ->
                                    plan.isCovered(wrong, senders.getOrDefault(names.of(wrong.pair()), Set.of()), end))
                            .forEach(wrong -> byName.merge(
                                    names.of(wrong.pair()), new Ends(end.position(), end.position()), Ends::and)));
        });
    }

    Optional<Ends> with(Revert.Wrong wrong) {
        return byName.isEmpty() ? Optional.empty() : Optional.ofNullable(byName.get(names.of(wrong.pair())));
    }
}

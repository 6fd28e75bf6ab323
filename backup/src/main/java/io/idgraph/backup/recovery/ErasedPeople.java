package io.idgraph.backup.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.replay.LaterBars;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whom a home's erasures took, by its floors. In another history a phone or browser that one names may be a stranger's.
 * A profile there is hers if it has one of her logins or emails, has all that she had, or has no login or email at all.
 */
final class ErasedPeople {
    private static final int READS_AT_ONCE = 16;

    private final Keys keys;
    private final Map<Fingerprint, ErasureTombstone> floors;
    private final Map<Long, Set<Fingerprint>> takenAt = new HashMap<>();

    ErasedPeople(Keys keys, Map<Fingerprint, ErasureTombstone> floors) {
        this.keys = keys;
        this.floors = floors;
        floors.forEach((erased, floor) -> floor.removals()
                .forEach(position ->
                        takenAt.computeIfAbsent(position, _ -> new HashSet<>()).add(erased)));
    }

    /** Gives the erasures' positions. */
    CompletableFuture<Set<Long>> meetingStrangers(List<LogEntry.OfEvent> erasures, LaterBars.Profiles otherHistory) {
        Set<Long> found = new HashSet<>();
        return Sweep.over(
                        erasures.stream()
                                .filter(erasure -> !erasure.event().is(Flags.ONLY_NAMED))
                                .toList(),
                        READS_AT_ONCE,
                        erasure -> Sweep.over(
                                erasure.event().identifiers(),
                                1,
                                named -> leadsToHer(named, erasure.position(), otherHistory)
                                        .thenApply(isHers -> isHers || found.add(erasure.position()))))
                .thenApply(_ -> found);
    }

    private CompletableFuture<Boolean> leadsToHer(Identifier named, long position, LaterBars.Profiles otherHistory) {
        if (named.countsAs().isPerson()) {
            return completedFuture(true);
        }
        return otherHistory
                .membersWith(named)
                .thenApply(members -> isHers(members, takenWith(named, position)))
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.TOO_LARGE
                        ? completedFuture(false)
                        : CompletableFuture.failedFuture(thrown));
    }

    /** An erasure that is repeated takes nobody, and means whom the first took. */
    private Set<Fingerprint> takenWith(Identifier named, long position) {
        return Stream.ofNullable(floors.get(Fingerprint.of(keys, named)))
                .flatMap(floor -> floor.removals().stream())
                .filter(removal -> removal <= position)
                .max(Long::compare)
                .map(takenAt::get)
                .orElse(Set.of());
    }

    private boolean isHers(List<Identifier> members, Set<Fingerprint> taken) {
        Set<Fingerprint> persons = fingerprintsOf(
                members.stream().filter(member -> member.countsAs().isPerson()));
        return persons.isEmpty()
                || persons.stream().anyMatch(taken::contains)
                || fingerprintsOf(members.stream()).containsAll(taken);
    }

    private Set<Fingerprint> fingerprintsOf(Stream<Identifier> identifiers) {
        return identifiers.map(one -> Fingerprint.of(keys, one)).collect(Collectors.toSet());
    }
}

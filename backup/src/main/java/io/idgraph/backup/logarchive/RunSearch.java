package io.idgraph.backup.logarchive;

import io.idgraph.cluster.state.CounterJump;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the pieces that lead from a snapshot to the highest position that it can reach. Pieces overlap after a change of
 * leader. They fork where a shard has gone back, and the history that was served since has then leapt past the other. So
 * the search goes backwards from the highest, by the digests.
 */
final class RunSearch {
    private final Piece.Point start;
    private final long highest;
    private final boolean trustsLeaps;
    /** By their last positions. */
    private final NavigableMap<Long, List<Piece>> unused = new TreeMap<>();
    /** Newest first, each with the position up to which it counts. */
    private final List<ArchivedRun.Leg> path = new ArrayList<>();

    private @Nullable String flaw;

    /** @param trustsLeaps false where clones have written, whose leap says nothing against the originals' history */
    RunSearch(Piece.Point start, List<Piece> pieces, boolean trustsLeaps) {
        this.trustsLeaps = trustsLeaps;
        this.start = start;
        pieces.forEach(piece -> unused.computeIfAbsent(piece.end().position(), _ -> new ArrayList<>())
                .add(piece));
        highest = unused.isEmpty() ? start.position() : unused.lastKey();
    }

    CompletableFuture<ArchivedRun> find() {
        List<Piece> tops =
                unused.descendingMap().values().stream().flatMap(List::stream).toList();
        return Sweep.over(tops, 1, top -> path.isEmpty() && take(top, top.end().position()) ? walkBack() : done())
                .thenCompose(_ -> lookForRivals())
                .thenApply(_ -> new ArchivedRun(start.position(), List.copyOf(path.reversed()), highest, flaw));
    }

    /** Leaves the path empty if it does not lead back to the start. */
    private CompletableFuture<Void> walkBack() {
        while (true) {
            Piece.Point needed = path.getLast().piece().start();
            if (needed.equals(start)) {
                return done();
            }
            Optional<Piece> exact = unused.getOrDefault(needed.position(), List.of()).stream()
                    .filter(piece -> piece.end().equals(needed))
                    .findFirst();
            if (exact.isEmpty()) {
                return passThrough(needed);
            }
            take(exact.get(), needed.position());
        }
    }

    private CompletableFuture<Void> passThrough(Piece.Point needed) {
        List<Piece> spanning = unused.tailMap(needed.position(), true).values().stream()
                .flatMap(List::stream)
                .filter(piece -> piece.spans(needed.position()))
                .toList();
        List<Piece> passing = new ArrayList<>();
        return Sweep.over(
                        spanning,
                        1,
                        piece -> piece.passes(needed).thenAccept(passes -> {
                            if (passes) {
                                passing.add(piece);
                            }
                        }))
                .thenCompose(_ -> {
                    if (!passing.isEmpty()) {
                        take(passing.getFirst(), needed.position());
                        return walkBack();
                    }
                    flaw = spanning.isEmpty() && needed.position() > start.position()
                            ? "the archived log has a gap, and goes on after position " + needed.position()
                            : "the archived log forks: what follows position " + needed.position()
                                    + " there is of another history";
                    path.clear();
                    return done();
                });
    }

    /** Another history that no leap has left behind may as well be the right one. */
    private CompletableFuture<Void> lookForRivals() {
        long era = path.isEmpty() ? -1 : CounterJump.eraOf(path.getFirst().through());
        List<Piece> others = Stream.concat(
                        unused.values().stream().flatMap(List::stream),
                        path.stream()
                                .filter(leg -> leg.through() < leg.piece().end().position())
                                .map(ArchivedRun.Leg::piece))
                .filter(piece -> flaw == null
                        && !path.isEmpty()
                        && (!trustsLeaps || CounterJump.eraOf(piece.end().position()) == era))
                .toList();
        return Sweep.over(
                others,
                1,
                other -> path.reversed().stream()
                        .filter(leg -> leg.through() >= other.end().position())
                        .findFirst()
                        .orElseThrow()
                        .piece()
                        .passes(other.end())
                        .thenAccept(isSame -> flaw = isSame
                                ? flaw
                                : "the archived log forks: it has two histories at position "
                                        + other.end().position()));
    }

    private boolean take(Piece piece, long through) {
        boolean wasUnused =
                unused.getOrDefault(piece.end().position(), new ArrayList<>()).remove(piece);
        if (wasUnused) {
            path.add(new ArchivedRun.Leg(piece, through));
        }
        return wasUnused;
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }
}

package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells from a tenant's changes whether an identifier may have passed to somebody else. For that its profile must have
 * lost members, and the identifier must have left that ID, then or later. Merges alone hand nothing over.
 */
final class Handovers {
    private static final int CHANGES_PER_PAGE = 4_096;

    /** A link that lies further back than this is cheaper to send again. */
    private static final long BYTES_MAX = 8 << 20;

    private final List<Identifier> watched;
    private final Map<String, Long> lastLossById = new HashMap<>();
    private final Map<Identifier, List<Departure>> departures = new HashMap<>();
    private long reached;
    private long bytes;

    interface Feed {
        CompletableFuture<HistoryPage<Change>> changes(long after, int limit);
    }

    /** An identifier left an ID, whose profile had last lost members at {@code loss}. */
    private record Departure(long loss, long position) {}

    Handovers(List<Identifier> watched, long after) {
        this.watched = watched;
        reached = after;
    }

    /** It may stop short. What it has read counts even if it fails. */
    CompletableFuture<?> read(Feed feed, long through) {
        if (reached >= through || bytes > BYTES_MAX) {
            return completedFuture(true);
        }
        return feed.changes(reached, Math.clamp(through - reached, 1, CHANGES_PER_PAGE))
                .thenCompose(page -> {
                    page.forEach(this::note);
                    bytes += page.packedBytes();
                    reached =
                            page.asOf(page.isEmpty() ? reached : page.getLast().position());
                    return page.isEmpty()
                            ? completedFuture(true)
                            : read(feed, through).thenApply(_ -> true);
                });
    }

    boolean reaches(long position) {
        return reached >= position;
    }

    /** Between a link's position and the version of the identifier's profile. */
    boolean includes(Identifier identifier, long position, long version) {
        return !departures.isEmpty()
                && departures.getOrDefault(identifier.canonical(), List.of()).stream()
                        .anyMatch(left -> left.loss > position && left.position <= version);
    }

    private void note(Change change) {
        long loss = 0;
        if (change.kind().takesMembers()) {
            loss = change.position();
            change.from().forEach(id -> lastLossById.put(id, change.position()));
        } else {
            for (String id : change.from()) {
                loss = change.to().contains(id) ? loss : Math.max(loss, lastLossById.getOrDefault(id, 0L));
            }
        }
        if (loss > 0) {
            if (departures.isEmpty()) { // Only now, since it hashes each email.
                watched.forEach(identifier -> departures.put(identifier.canonical(), new ArrayList<>(0)));
            }
            var departure = new Departure(loss, change.position());
            Stream.concat(change.moved().keySet().stream(), change.removed().stream())
                    .map(identifier -> departures.get(identifier.canonical()))
                    .filter(Objects::nonNull)
                    .forEach(list -> list.add(departure));
        }
    }
}

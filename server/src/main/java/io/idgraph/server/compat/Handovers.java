package io.idgraph.server.compat;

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
 * lost members, and the identifier must have changed its ID, in either order. Merges alone hand nothing over.
 */
final class Handovers {
    private static final int CHANGES_PER_PAGE = 4_096;

    /** A link that lies further back than this is cheaper to send again. */
    private static final long BYTES_MAX = 8 << 20;

    private final List<Identifier> watched;
    private final Map<String, Long> lastLossById = new HashMap<>();
    private final Map<String, List<Change>> arrivalsById = new HashMap<>();
    private final Map<Identifier, List<Span>> handovers = new HashMap<>();
    private long reached;
    private long bytes;

    interface Feed {
        CompletableFuture<HistoryPage<Change>> changes(long after, int limit);
    }

    /** The positions of a loss and a change of ID, in their order. One event can be both. */
    private record Span(long first, long last) {}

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
        return !handovers.isEmpty()
                && handovers.getOrDefault(identifier.canonical(), List.of()).stream()
                        .anyMatch(span -> span.first > position && span.last <= version);
    }

    private void note(Change change) {
        if (change.kind().takesMembers()) {
            mark(change, new Span(change.position(), change.position()));
            for (String id : change.from()) {
                lastLossById.put(id, change.position());
                for (Change arrival : Objects.requireNonNullElse(arrivalsById.remove(id), List.<Change>of())) {
                    mark(arrival, new Span(arrival.position(), change.position()));
                }
            }
        } else if (!change.to().containsAll(change.from())) {
            change.to()
                    .forEach(id -> arrivalsById
                            .computeIfAbsent(id, _ -> new ArrayList<>(1))
                            .add(change));
            for (String id : change.from()) {
                Long loss = lastLossById.get(id);
                if (loss != null && !change.to().contains(id)) {
                    mark(change, new Span(loss, change.position()));
                }
            }
        }
    }

    /** Those that left their ID in this change. */
    private void mark(Change change, Span span) {
        if (handovers.isEmpty()) { // Only now, since it hashes each email.
            watched.forEach(identifier -> handovers.put(identifier.canonical(), new ArrayList<>(0)));
        }
        Stream.concat(change.moved().keySet().stream(), change.removed().stream())
                .map(identifier -> handovers.get(identifier.canonical()))
                .filter(Objects::nonNull)
                .forEach(list -> list.add(span));
    }
}

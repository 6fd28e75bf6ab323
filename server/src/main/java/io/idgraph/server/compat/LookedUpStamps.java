package io.idgraph.server.compat;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Stamp;
import io.idgraph.server.intake.Asker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of one tenant's saved links, where its rules give none. They are looked up after the write, as release 0.6.0
 * did, so they may show later merges, and err towards null.
 */
public final class LookedUpStamps {
    private final Source source;
    private final Outcomes outcomes;
    private final List<Overtaken> overtaken = new ArrayList<>(0);

    public interface Source {
        CompletableFuture<Resolution> resolve(List<Identifier> identifiers, long atLeast);

        CompletableFuture<HistoryPage<Change>> changes(long after, int limit);

        void give(Link link, Stamp stamp);
    }

    /** With its place among the outcomes. */
    public record Link(Asker asker, Asker.Named strongest, int outcome) {}

    /** A link whose identifier was found in a profile that has changed since the link's position. */
    private record Overtaken(Link link, long position, ProfileView profile) {}

    public LookedUpStamps(Source source, Outcomes outcomes) {
        this.source = source;
        this.outcomes = outcomes;
    }

    /** For links in the order of their positions. Those that are overtaken wait for {@link #checkOvertaken}. */
    public CompletableFuture<Void> lookUp(List<Link> links) {
        List<Identifier> identifiers =
                links.stream().map(link -> link.strongest.identifier()).toList();
        return source.resolve(identifiers, outcomes.position(links.getLast().outcome))
                .thenAccept(found -> {
                    for (int i = 0; i < links.size(); i++) {
                        Link link = links.get(i);
                        ProfileView profile =
                                mayHavePassedOn(link) ? null : found.profiles().get(i);
                        long linked = outcomes.position(link.outcome);
                        if (profile != null && profile.version() > linked) {
                            overtaken.add(new Overtaken(link, linked, profile));
                        } else {
                            give(link, profile);
                        }
                    }
                });
    }

    /** An identifier that may have changed hands gets null. Sent again, its link might get the new holder. */
    public CompletableFuture<?> checkOvertaken() {
        if (overtaken.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        var handovers = new Handovers(
                overtaken.stream().map(each -> each.link.strongest.identifier()).toList(),
                overtaken.stream().mapToLong(Overtaken::position).min().orElseThrow());
        long through = overtaken.stream()
                .mapToLong(each -> each.profile.version())
                .max()
                .orElseThrow();
        return handovers.read(source::changes, through).whenComplete((_, _) -> {
            for (Overtaken each : overtaken) {
                long version = each.profile.version();
                if (handovers.reaches(version)) {
                    boolean isHandedOver = handovers.includes(each.link.strongest.identifier(), each.position, version);
                    give(each.link, isHandedOver ? null : each.profile);
                }
            }
        });
    }

    private void give(Link link, @Nullable ProfileView profile) {
        int place = link.strongest.place();
        source.give(
                link, profile == null ? new Stamp(place, null, 0) : new Stamp(place, profile.id(), profile.version()));
    }

    /** A phone number or a tablet that was erased, expired or retracted before the link came may be its next holder's. */
    private boolean mayHavePassedOn(Link link) {
        Identifier identifier = link.strongest.identifier();
        return (outcomes.metRetraction(link.outcome) && identifier.kind() != Kind.LOGIN)
                || (outcomes.erasedPlaces(link.outcome) & 1 << link.strongest.place()) != 0
                || (outcomes.hasLeftOut() && outcomes.leftOut(link.outcome).contains(identifier));
    }
}

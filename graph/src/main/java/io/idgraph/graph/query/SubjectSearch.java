package io.idgraph.graph.query;

import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.result.Hold;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a profile at the read's own position, and its links, held pairs and blocks there or later. */
final class SubjectSearch {
    private record Found(
            Optional<ProfileView> profile, List<Link> links, boolean hasMoreLinks, Optional<List<Pair>> heldPairs) {}

    private final Rounds rounds;
    private final Finding<Found> finding;
    private final Map<Pair, Hold> held = new TreeMap<>();
    private final List<Identifier> blocked = new ArrayList<>();
    private @Nullable HeldEnds heldEnds;

    SubjectSearch(Rounds rounds, Identifier identifier) {
        this.rounds = rounds;
        rounds.whenAnswered(() -> HeldEnds.find(rounds, List.copyOf(held.values()), ends -> heldEnds = ends));
        rounds.whenAnswered(this::askAboutMembers);
        finding = new Finder<>(rounds, Detail.SUBJECT, SubjectSearch::read).find(Target.of(rounds.keys, identifier));
    }

    Subject result() {
        Found found = finding.requireProven().detail();
        HeldEnds ends = Objects.requireNonNull(heldEnds);
        // Were it dated later, the pairs' slices might be behind it, and show what has been erased by then.
        if (!ends.areProven() || (found != null && finding.from() > rounds.position)) {
            throw new OvertakenException();
        }
        ProfileLinks linked = found == null
                ? new ProfileLinks(finding.to(), null, List.of(), false)
                : new ProfileLinks(
                        rounds.position,
                        found.profile.orElseThrow(AnswerTooLargeException::new),
                        found.links,
                        found.hasMoreLinks || found.heldPairs.isEmpty());
        return new Subject(linked, ends.stillHeld(), blocked);
    }

    private void askAboutMembers() {
        Found found = finding.detail();
        if (found == null) {
            return;
        }
        found.heldPairs.orElse(List.of()).forEach(pair -> pair.ifHeld(rounds, hold -> held.put(pair, hold)));
        found.profile.map(ProfileView::members).orElse(List.of()).forEach(this::askIfBlocked);
    }

    private void askIfBlocked(Identifier member) {
        member.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> {
            if (in.bool()) {
                blocked.add(member);
            }
        }));
    }

    private static Found read(ByteReader in) {
        return new Found(
                Optional.ofNullable(in.optional(ProfileView::read)),
                in.list(Link::read),
                in.bool(),
                Pair.readIfListed(in));
    }
}

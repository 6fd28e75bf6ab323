package io.idgraph.graph.query;

import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Gathers a {@link Subject}, all of it as of one position. */
final class SubjectSearch {
    private static final int MEMBERS_MAX = 10_000;
    private static final int HOLDER_BYTES_MAX = 256 << 10;
    private static final int PAGES_MAX = 512;

    private final Rounds rounds;
    private final Identifier identifier;
    private final Finding<Found> finding;
    private final Set<Pair> wanted = new TreeSet<>();
    private final Map<Pair, Hold> held = new TreeMap<>();
    private @Nullable Addresses addresses;
    private boolean blocked;
    private boolean truncated;

    private record Found(ProfileView profile, List<Link> links, boolean lacksLinks, HeldPartners.OfProfile holders) {
        static Found read(ByteReader in) {
            return new Found(ProfileView.read(in), in.list(Link::read), in.bool(), HeldPartners.OfProfile.read(in));
        }
    }

    SubjectSearch(Rounds rounds, Identifier identifier) {
        this.rounds = rounds;
        this.identifier = identifier;
        rounds.whenAnswered(() -> Addresses.find(
                rounds, held.values().stream().limit(Subject.HELD_MAX).toList(), found -> addresses = found));
        rounds.whenAnswered(this::askPairs);
        rounds.whenAnswered(this::askPartners);
        identifier.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> blocked = in.bool()));
        finding = new Finder<>(rounds, ReadOp.Detail.SUBJECT, Found::read).find(Target.of(rounds.keys, identifier));
    }

    static void answer(ProfileIds ids, Profile profile, int member, ByteWriter out) {
        ProfileView.write(ids, profile, profile.size() <= MEMBERS_MAX, out);
        List<Link> links = Links.nearest(profile, member, ProfileLinks.LINKS_MAX);
        out.list(links, Link::writeTo).bool(links.size() < profile.linkedPairs());
        HeldPartners.OfProfile.answer(
                profile, new ByteReader(HeldPartners.OfProfile.question(0, HOLDER_BYTES_MAX)), out);
    }

    Subject result() {
        Addresses spellings = Objects.requireNonNull(addresses);
        Found found = finding.requireProven().detail();
        long asOf = rounds.commonPosition();
        if (found == null) {
            return new Subject(asOf, null, List.of(), List.of(), blocked ? List.of(identifier) : List.of(), false);
        }
        return new Subject(
                asOf,
                found.profile,
                found.links,
                spellings.respelt(),
                blocked ? List.copyOf(Objects.requireNonNull(found.profile.members())) : List.of(),
                truncated || found.lacksLinks || held.size() > Subject.HELD_MAX);
    }

    private void askPartners() {
        Found found = finding.detail();
        if (found == null) {
            return;
        }
        truncated = found.holders.nextAge() != HeldPartners.OfProfile.END;
        long pagesLeft = PAGES_MAX;
        for (HeldPartners holder : found.holders.members()) {
            long pages = Math.min(pagesLeft, holder.pages());
            pagesLeft -= pages;
            truncated |= pages < holder.pages();
            LongStream.rangeClosed(0, pages)
                    .forEach(page -> holder.ask(
                            rounds,
                            page,
                            partners ->
                                    partners.forEach(partner -> wanted.add(Pair.canonical(holder.member(), partner)))));
        }
        List<Identifier> unlisted = found.holders.members().stream()
                .filter(HeldPartners::hasUnlisted)
                .map(HeldPartners::member)
                .toList();
        if (!unlisted.isEmpty()) {
            HeldWalk walk = new HeldWalk(rounds, 0, Subject.HELD_MAX, unlisted);
            rounds.whenAnswered(() -> {
                truncated |= walk.nextKey() != Keys.END;
                walk.held()
                        .forEach(hold ->
                                held.put(Pair.of(hold.pair().a(), hold.pair().b()), hold));
            });
        }
    }

    private void askPairs() {
        truncated |= wanted.size() > Subject.HELD_MAX;
        wanted.stream()
                .limit(Subject.HELD_MAX)
                .forEach(pair -> pair.ifListedAsHeld(rounds, hold -> held.put(pair, hold)));
    }
}

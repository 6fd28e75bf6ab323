package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.profile.FormerHolders;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.profile.Standing;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Stamp;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.rules.LocalTenant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges stamps only by what lookups have shown, of a few identifiers, after each event. */
final class StampJudge {
    private final LocalTenant tenant;
    private final List<Identifier> world;
    private final List<Moment> past = new ArrayList<>();

    /** How often each has been removed. One that comes back is another. */
    private final Map<Identifier, Integer> lives = new HashMap<>();

    private final List<List<Identifier>> unlinks = new ArrayList<>();
    private long latestTs;
    private long latestLinkTs;

    private record Life(Identifier identifier, int number) {}

    /** @param people the standing of each member at this moment */
    private record Seen(String id, long version, Map<Life, Standing> people) {}

    /**
     * The graph after an event.
     *
     * @param ts its own, or for an op that the system sends, no less than that of any sure link before it
     */
    private record Moment(long latestTs, long ts, Map<Life, Seen> profiles) {}

    /** A link, and the moments at which it happened and was first delivered. */
    static final class Sighting {
        private final Event link;
        private final int happened;
        private int delivered = -1;
        private boolean hasHadNewTime;

        private Sighting(Event link, int happened) {
            this.link = link;
            this.happened = happened;
        }

        Event link() {
            return link;
        }

        boolean wasDelivered() {
            return delivered >= 0;
        }
    }

    StampJudge(LocalTenant tenant, List<Identifier> world) {
        this.tenant = tenant;
        this.world = world.stream().map(Identifier::canonical).toList();
        past.add(new Moment(0, 0, Map.of()));
    }

    Sighting sight(Event link) {
        return new Sighting(link, past.size() - 1);
    }

    void watch(Event event) {
        if (event.op() == Op.UNLINK) {
            unlinks.add(event.identifiers().stream().map(Identifier::canonical).toList());
        }
        boolean isDated = Set.of(Op.LINK, Op.RELEASE, Op.UNLINK, Op.ERASE).contains(event.op());
        long ts = isDated ? event.ts() : Math.max(event.ts(), latestLinkTs);
        latestLinkTs = event.op().sees() && !event.is(Flags.UNSURE) ? Math.max(latestLinkTs, ts) : latestLinkTs;
        latestTs = Math.max(latestTs, event.ts());
        List<ProfileView> found =
                tenant.read(reads -> reads.resolve(world, true)).profiles();
        Map<Life, Seen> profiles = new HashMap<>();
        for (int i = 0; i < world.size(); i++) {
            ProfileView view = found.get(i);
            if (view == null) {
                lives.merge(world.get(i), 1, Integer::sum);
            } else {
                Map<Life, Standing> people = new HashMap<>();
                view.members().forEach(member -> people.put(lifeOf(member), standingOf(member)));
                profiles.put(lifeOf(world.get(i)), new Seen(view.id(), view.version(), people));
            }
        }
        past.add(new Moment(latestTs, ts, profiles));
    }

    /** For the event that was watched last. Returns what kind of case each stamp was. */
    List<String> judge(Sighting sighting, Event sent, Outcomes outcomes, String story) {
        Event link = EventBatch.of(List.of(sent)).events().getFirst();
        sighting.hasHadNewTime |= link.ts() != sighting.link.ts();
        List<Identifier> named = link.identifiers();
        Ranking ranking = Ranking.of(tenant.home.policy());
        Identifier best = Collections.min(named, ranking);
        assertThat(outcomes.stamps(0))
                .as("%s: %s", story, link)
                .map(Stamp::place)
                .isEqualTo(IntStream.range(0, link.is(Flags.ASKS_FOR_STAMP) ? named.size() : 0)
                        .filter(place -> ranking.compare(named.get(place), best) == 0)
                        .boxed()
                        .toList());
        List<String> verdicts = outcomes.stamps(0).stream()
                .map(stamp -> judge(sighting, link, outcomes, stamp, story + ": " + link + " got " + stamp))
                .toList();
        sighting.delivered = sighting.wasDelivered() ? sighting.delivered : past.size() - 1;
        return verdicts;
    }

    private String judge(Sighting sighting, Event link, Outcomes outcomes, Stamp stamp, String what) {
        Identifier named = link.identifiers().get(stamp.place());
        if (Set.of(Status.ERASED, Status.EXPIRED, Status.ALIASES_ALONE).contains(outcomes.status(0))
                || outcomes.leftOut(0).contains(named)
                || (outcomes.erasedPlaces(0) & 1 << stamp.place()) != 0) {
            assertThat(stamp.profileId()).as(what).isNull();
            return "left out";
        }
        Life lead = lifeOf(named);
        if (link.id() != null
                && sighting.wasDelivered()
                && !past.getLast().profiles.containsKey(lead)) {
            assertThat(stamp.profileId()).as("%s, which has gone since", what).isNull();
            return "left out";
        }
        Seen now = Objects.requireNonNull(past.getLast().profiles.get(lead), what);
        if (stamp.profileId() != null) {
            assertThat(List.of(stamp.profileId(), stamp.version())).as(what).isEqualTo(List.of(now.id, now.version));
            assertThat(hasPassedOn(sighting, lead))
                    .as("%s, a later holder's", what)
                    .isFalse();
            return sighting.happened == past.size() - 2 ? "new" : "late";
        }
        boolean isLate =
                sighting.hasHadNewTime || link.is(Flags.UNSURE) || link.ts() <= past.get(past.size() - 2).latestTs;
        boolean mayHavePassedOn = hasChangedCompanySince(lead, sighting.hasHadNewTime ? Long.MIN_VALUE : link.ts())
                || (sighting.hasHadNewTime && mayHaveReturned(named))
                || (isLate
                        && hasBeenWithoutItsOwner(lead)
                        && link.identifiers().stream().anyMatch(other -> isParted(lead, other)));
        assertThat(now.people.size() > 1 && now.people.get(lead) != Standing.LOGIN && mayHavePassedOn)
                .as("%s, though it has not passed on", what)
                .isTrue();
        return hasPassedOn(sighting, lead) ? "passed on" : "may have passed on";
    }

    /** The ID of the person that it was with then leads elsewhere now, and it is with another. */
    private boolean hasPassedOn(Sighting sighting, Life lead) {
        int then = sighting.wasDelivered() ? sighting.delivered : sighting.happened;
        Seen hers = past.get(then).profiles.entrySet().stream()
                .filter(each -> each.getKey().identifier.equals(lead.identifier))
                .filter(each -> sighting.wasDelivered() || each.getKey().equals(lead))
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(null);
        if (hers == null
                || hers.people.values().stream().noneMatch(each -> each.isAbove(Standing.BROWSER))
                || (!sighting.wasDelivered() && isOutOfOrder(sighting, lead))) {
            return false;
        }
        ProfileView herNow = tenant.read(reads -> reads.profile(hers.id, false)).profile();
        return (herNow == null || !herNow.id().equals(past.getLast().profiles.get(lead).id))
                && !hasALoginOf(hers, lead)
                && (isWithAnotherPerson(lead)
                        || (past.get(then).profiles.containsKey(lead) && hasNewcomer(lead, then)));
    }

    /** Only its time tells when a link that comes for the first time happened. */
    private boolean isOutOfOrder(Sighting sighting, Life lead) {
        return changesOfId(lead, sighting.happened).anyMatch(moment -> past.get(moment).ts < sighting.link.ts());
    }

    /** One that was there at the time is no later holder. */
    private boolean hasALoginOf(Seen then, Life lead) {
        return past.getLast().profiles.get(lead).people.entrySet().stream()
                .anyMatch(each -> each.getValue() == Standing.LOGIN && then.people.containsKey(each.getKey()));
    }

    /** One that has come into being since its ID last changed. */
    private boolean hasNewcomer(Life lead, int since) {
        Map<Life, Standing> people = past.getLast().profiles.get(lead).people;
        Moment changed = past.get(changesOfId(lead, since).max().orElse(past.size() - 1));
        return people.get(lead) != Standing.LOGIN
                && people.entrySet().stream()
                        .anyMatch(each ->
                                each.getValue() != Standing.ALIAS && !changed.profiles.containsKey(each.getKey()));
    }

    private boolean mayHaveReturned(Identifier named) {
        return tenant.home.horizons().of(named.packed(), 0) != Marks.NONE
                || tenant.home.erasures().floorOf(named.packed(), 0) != null;
    }

    private boolean isWithAnotherPerson(Life lead) {
        Map<Life, Standing> people = past.getLast().profiles.get(lead).people;
        Standing own = people.get(lead);
        return own != Standing.LOGIN
                && people.entrySet().stream()
                        .anyMatch(other -> !other.getKey().equals(lead)
                                && other.getValue().isAbove(Standing.BROWSER)
                                && !own.isAbove(other.getValue()));
    }

    /** It has lost somebody, and is with another person, or with a member that was not there then. */
    private boolean hasChangedCompanySince(Life lead, long ts) {
        Set<Life> mates = past.getLast().profiles.get(lead).people.keySet();
        int since = IntStream.range(1, past.size())
                .filter(moment -> past.get(moment).latestTs >= ts)
                .findFirst()
                .orElseThrow();
        return changesOfId(lead, since - 1).count() >= FormerHolders.PER_MEMBER_MAX
                || companiesOf(lead, since - 1)
                        .anyMatch(then ->
                                !mates.containsAll(then) && (isWithAnotherPerson(lead) || !then.containsAll(mates)));
    }

    /** Whether it is among the strongest of its profile, or has been without one of them. */
    private boolean hasBeenWithoutItsOwner(Life lead) {
        Map<Life, Standing> people = past.getLast().profiles.get(lead).people;
        Standing best = Collections.min(people.values());
        List<Life> owners = people.keySet().stream()
                .filter(each -> people.get(each) == best)
                .toList();
        return owners.contains(lead) || companiesOf(lead, 0).anyMatch(then -> !then.containsAll(owners));
    }

    /** A pair that has only ever been held does not count. */
    private boolean isParted(Life lead, Identifier other) {
        return !past.getLast().profiles.get(lead).people.containsKey(lifeOf(other))
                && (companiesOf(lead, 0)
                                .flatMap(Set::stream)
                                .anyMatch(mate -> mate.identifier.equals(other.canonical()))
                        || tenant.home.erasures().floorOf(other.packed(), 0) != null
                        || unlinks.stream()
                                .anyMatch(named -> named.containsAll(List.of(lead.identifier, other.canonical()))));
    }

    private Stream<Set<Life>> companiesOf(Life lead, int since) {
        return past.subList(since, past.size()).stream()
                .map(moment -> moment.profiles.get(lead))
                .filter(Objects::nonNull)
                .map(seen -> seen.people.keySet());
    }

    private IntStream changesOfId(Life lead, int after) {
        return IntStream.range(after + 1, past.size()).filter(moment -> {
            Seen before = past.get(moment - 1).profiles.get(lead);
            return before != null && !before.id.equals(past.get(moment).profiles.get(lead).id);
        });
    }

    private Life lifeOf(Identifier identifier) {
        return new Life(identifier.canonical(), lives.getOrDefault(identifier.canonical(), 0));
    }

    private Standing standingOf(Identifier identifier) {
        return Ranking.of(tenant.home.policy()).standingOf(identifier.packed(), 0);
    }
}

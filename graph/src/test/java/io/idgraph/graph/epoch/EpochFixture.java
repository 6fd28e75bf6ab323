package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Identifiers;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Gives the same events to a spread tenant and to a whole one. */
abstract class EpochFixture {
    static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    static final String[] TYPES = {"login", "email", "phone", "crm", "device", "cookie", "cookie"};
    static final Op[] OPS = EnumSet.range(Op.LINK, Op.PART).toArray(Op[]::new);

    Random random;
    Home home;
    Slice whole;
    Transcript expected;
    SpreadTenant spread;
    boolean overlapping;

    List<String> aliasTypes = List.of();

    void start(int seed, Keys keys) {
        start(seed, keys, new Memory(), new Memory());
    }

    void start(int seed, Keys keys, Memory memory, Memory ofSpread) {
        random = new Random(seed);
        home = new Home(keys, memory);
        whole = new Slice(keys, memory);
        expected = new Transcript();
        spread = new SpreadTenant(keys, random, ofSpread);
    }

    void startWithLinkedPair() {
        start(1, new Keys(1));
        spread.spreadOver(List.of(1, 2, 3, 4));
        submit(List.of(event(Op.LINK, 10, "login:a", "cookie:b")));
    }

    void setPolicy(int maxProfileSize, Map<String, Integer> limits) {
        PolicyChange change = new PolicyChange(maxProfileSize, limits, null, random.nextBoolean(), null, null)
                .withAliasTypes(aliasTypes);
        home.changePolicy(change);
        spread.home.changePolicy(change);
    }

    void submit(List<Event> events) {
        expected.add(Rules.decide(home, whole, EventBatch.of(events), 0, Long.MAX_VALUE));
        int[] cuts = random.ints(2 * random.nextInt(5) + 3, 0, events.size() + 1)
                .sorted()
                .toArray();
        cuts[0] = 0;
        cuts[cuts.length - 1] = events.size();
        List<EventBatch> batches = IntStream.range(1, cuts.length)
                .mapToObj(i -> EventBatch.of(events.subList(cuts[i - 1], cuts[i])))
                .toList();
        if (overlapping) {
            spread.submitOverlapping(
                    batches.stream().gather(Gatherers.windowFixed(2)).toList());
        } else {
            spread.submit(batches);
        }
    }

    void erase(List<Event> erasures, Set<Op> logged) {
        int pairsMax = home.counts().held() < 200 && random.nextInt(4) == 0 ? 4 : ErasurePlanner.HELD_PAIRS_MAX;
        erase(erasures, logged, pairsMax);
    }

    void erase(List<Event> erasures, Set<Op> logged, int pairsMax) {
        for (EventBatch batch : spread.erase(EventBatch.of(erasures), pairsMax)) {
            expected.add(Rules.decide(home, whole, batch, 0, Long.MAX_VALUE));
            logged.add(batch.events().getFirst().op());
        }
    }

    Event erasure(long now, int identifiers) {
        return new Event(
                Op.ERASE,
                "x" + random.nextInt(4),
                now + random.nextInt(12),
                random.ints(1 + random.nextInt(2), 0, identifiers)
                        .mapToObj(number -> LocalTenant.identifier(spell(number)))
                        .toList(),
                (random.nextBoolean() ? Flags.ONLY_NAMED : now % 2 == 0 ? Flags.IF_ONE_PERSON : 0)
                        | (random.nextInt(6) == 0 ? Flags.SUPPRESS : 0));
    }

    void disturb() {
        overlapping = random.nextInt(4) > 0;
        if (random.nextInt(3) == 0) {
            spread.moveTowards(
                    random.ints(1 + random.nextInt(6), 1, 8).boxed().distinct().toList(), 1 << random.nextInt(16));
        }
        if (random.nextInt(5) == 0) {
            spread.restartASlice();
        }
    }

    void assertSameResults(String what) {
        assertThat(spread.transcript.results).as(what).isEqualTo(expected.results);
        assertThat(Changes.decode(home.keys(), spread.transcript.changes.toBytes()))
                .as(what)
                .isEqualTo(Changes.decode(home.keys(), expected.changes.toBytes()));
        assertThat(spread.home.counts()).as(what).isEqualTo(home.counts());
    }

    void assertSameAsOneSlice(String what) {
        assertSameResults(what);
        assertThat(spread.content()).as(what).isEqualTo(SliceContent.of(whole));
        assertThat(SliceContent.of(spread.home.giants())).as(what).isEqualTo(SliceContent.of(home.giants()));
    }

    /** Half are earlier events again, some with a new time. */
    Event nextEvent(List<Event> sent, int identifiers) {
        long ts = sent.size() / 4L + random.nextInt(20);
        Event event;
        if (!sent.isEmpty() && random.nextBoolean()) {
            Event old = sent.get(random.nextInt(sent.size()));
            Op op = old.identifiers().size() > 1 && random.nextInt(4) == 0 ? anyOp() : old.op();
            event = new Event(op, old.id(), random.nextBoolean() ? ts : old.ts(), old.identifiers());
        } else {
            Op op = anyOp();
            String[] names = random.ints(0, identifiers)
                    .distinct()
                    .limit(op.fewestIdentifiers() + random.nextInt(3))
                    .mapToObj(this::spell)
                    .toArray(String[]::new);
            event = new Event(
                    op,
                    "e" + sent.size(),
                    ts,
                    Arrays.stream(names).map(LocalTenant::identifier).toList());
        }
        sent.add(event);
        return event;
    }

    /** Few random expiries name all the held partners. */
    void sweep(long horizon) {
        Horizons horizons = Horizons.NONE.raised("cookie", horizon).raised("phone", horizon);
        SweepSearch search = new SweepSearch(home.policy(), horizons, random.nextLong(Keys.END));
        while (!search.isDone()) {
            submit(spread.read(search::nextStep).events());
        }
    }

    /** Its time is near the horizons. */
    Event recentAsLink(List<Event> sent) {
        Event old = sent.get(sent.size() - 1 - random.nextInt(Math.min(20, sent.size())));
        return new Event(Op.LINK, null, sent.size() / 4L + random.nextInt(30), old.identifiers());
    }

    Event expiry(long now, int identifiers) {
        return new Event(
                Op.EXPIRE,
                TYPES[2 + random.nextInt(TYPES.length - 2)],
                now + random.nextInt(12),
                random.ints(random.nextInt(Event.IDENTIFIERS_MAX), 0, identifiers)
                        .mapToObj(number -> LocalTenant.identifier(spell(number)))
                        .toList());
    }

    Event again(List<Event> links) {
        Event link = links.get(random.nextInt(links.size()));
        long ts = link.ts() + random.nextInt(3) * Event.AHEAD_MILLIS_MAX / 3;
        return new Event(Op.LINK, null, ts, link.identifiers(), random.nextInt(4) == 0 ? Flags.CONFIRMED : Flags.NONE);
    }

    static List<Event> crowdAround(Event link) {
        return IntStream.range(0, 60)
                .mapToObj(i -> new Event(
                        Op.LINK,
                        null,
                        link.ts(),
                        List.of(
                                link.identifiers().getFirst(),
                                LocalTenant.identifier("email:stranger" + i + "@example.com"))))
                .toList();
    }

    String spell(int number) {
        String name = TYPES[number % TYPES.length] + ":" + number;
        if (!name.startsWith("email:")) {
            return name;
        }
        return random.nextInt(3) == 0 ? name + "@example.com" : Identifiers.hashed(name + "@example.com");
    }

    Op anyOp() {
        return random.nextInt(3) == 0 ? OPS[random.nextInt(OPS.length)] : Op.LINK;
    }

    static Event chainEvent(Op op, long ts, int place) {
        return event(op, ts, "cookie:" + place, "cookie:" + (place + 1));
    }

    static Event event(Op op, long ts, String... identifiers) {
        return new Event(
                op,
                "e" + ts,
                ts,
                Arrays.stream(identifiers).map(LocalTenant::identifier).toList());
    }
}

package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Trust;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.rules.OldLogs;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** However a tenant is spread, batched, moved and restarted, it ends with the very records of a one-slice tenant. */
class EpochTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final String[] TYPES = {"login", "email", "phone", "crm", "device", "cookie", "cookie"};
    private static final Op[] OPS = EnumSet.range(Op.LINK, Op.PART).toArray(Op[]::new);

    /** What release 0.1.0 saved after the first two events of {@link #anEpochThatVersion1SavedHalfRunIsFinished}. */
    private static final String HALF_RUN_IN_VERSION_1 = """
            AYCAgIAQAQEoBwAAAIEoAgPiAAIBoCoBsJEqAgPiEAIBwCoB0IEsAgPiIAIB4CoB0AEBAh4R1XgJJfngFgIBAAELAAAAAAACAcAq
            AdACAgACAwAQANntsn9SBgQAYfLpl/KKBAEBDDnyEsbF9mAEKAIAAQABewDZ7bJ/UgYGAGHy6ZfyigQR1XgJJfngEAEAKgHQAwQA
            AwEAAQEAAAARlXWjSRByEAEAAgHAAgQAAgEAAQAAAAAS3Tem87TAB2Hy6ZfyigMTOiSE6ZTACgYCAcAqAdACAioUPKIXOKzQEhDR
            3TyiFzis0MCtI2kXPMWTAAAClXWjSRByAADVeAkl+eAAAAHdN6bztMAAAAEC2e2yf1IGAAAJ2e2yf1IGAAAMPDyiFzis0AAAGSQ8
            ohc4rNAQ0d08ohc4rNDArSNpFzzFkwA6JITplMAAABEjOiSE6ZTABgIBwCoB0AICKgIAAAI=
            """;

    private Random random;
    private Home home;
    private Slice whole;
    private Transcript expected;
    private SpreadTenant spread;
    private boolean overlapping;

    @Test
    void tinyWorlds() {
        int settledRepeats = 0;
        int repeatsUnsettled = 0;
        int plansTooLarge = 0;
        int runsRestored = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));
            spread.readSetBytesMax = seed % 4 == 0 ? 300 : spread.readSetBytesMax;
            int identifiers = 6 + random.nextInt(seed % 2 == 0 ? 10 : 80);
            List<Event> sent = new ArrayList<>();
            for (int epoch = 0; epoch < 60; epoch++) {
                if (epoch % 30 == 0) {
                    setPolicy(2 + random.nextInt(12), Map.of("login", 1 + random.nextInt(2)));
                }
                submit(Stream.generate(() -> nextEvent(sent, identifiers))
                        .limit(1 + random.nextInt(1 << random.nextInt(6)))
                        .toList());
                disturb();
            }
            assertSameAsOneSlice("seed " + seed);
            settledRepeats += spread.settledRepeats;
            repeatsUnsettled += spread.repeatsUnsettled;
            plansTooLarge += spread.plansTooLarge;
            runsRestored += spread.runsRestored;
            spread.close();
            assertThat(spread.memory.usedBytes()).isZero();
        }
        assertThat(List.of(settledRepeats, repeatsUnsettled, plansTooLarge, runsRestored))
                .allMatch(count -> count > SEEDS);
    }

    /** Horizons rise within epochs and between a draft and its run, so settled repeats lose identifiers too. */
    @Test
    void tinyWorldsThatExpire() {
        int settledRepeats = 0;
        long removed = 0;
        for (int seed = 0; seed < SEEDS * 2; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));
            setPolicy(2 + random.nextInt(40), Map.of("login", 1 + random.nextInt(2)));
            int giantLine = seed % 4 == 1 ? 1 + random.nextInt(4) : Profile.GIANT_ABOVE;
            List.of(home, spread.home).forEach(each -> each.giantLine().moveTo(giantLine));
            int identifiers = 6 + random.nextInt(seed % 2 == 0 ? 10 : 80);
            List<Event> sent = new ArrayList<>();
            for (int epoch = 0; epoch < 60; epoch++) {
                submit(Stream.generate(() -> random.nextInt(8) == 0
                                ? expiry(sent.size() / 4L, identifiers)
                                : nextEvent(sent, identifiers))
                        .limit(1 + random.nextInt(1 << random.nextInt(6)))
                        .toList());
                if (epoch % 10 == 9) {
                    sweep(sent.size() / 4L + 12);
                }
                submit(Stream.generate(() -> sent.isEmpty() || random.nextInt(4) == 0
                                ? expiry(sent.size() / 4L + 4, identifiers)
                                : recentAsLink(sent))
                        .limit(1 + random.nextInt(8))
                        .toList());
                disturb();
            }
            assertSameAsOneSlice("seed " + seed);
            assertThat(spread.home.chunksBesideGiants())
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(home.chunksBesideGiants());
            settledRepeats += spread.settledRepeats;
            removed += home.counters().removedIdentifiers;
            spread.close();
            assertThat(spread.memory.usedBytes()).isZero();
        }
        assertThat(settledRepeats).isGreaterThan(SEEDS * 5);
        assertThat(removed).isGreaterThan(SEEDS * 10L);
    }

    /** Some erasures have more held pairs than their epoch takes. Those who come back repeat links from below their floors. */
    @Test
    void tinyWorldsThatErase() {
        Set<Op> logged = EnumSet.noneOf(Op.class);
        for (int seed = 0; seed < SEEDS; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));
            setPolicy(2 + random.nextInt(40), Map.of("login", 1 + random.nextInt(2)));
            int giantLine = seed % 4 == 1 ? 1 + random.nextInt(4) : Profile.GIANT_ABOVE;
            List.of(home, spread.home).forEach(each -> each.giantLine().moveTo(giantLine));
            int identifiers = 6 + random.nextInt(seed % 2 == 0 ? 10 : 80);
            List<Event> sent = new ArrayList<>();
            for (int epoch = 0; epoch < 30; epoch++) {
                submit(Stream.generate(() -> nextEvent(sent, identifiers))
                        .limit(1 + random.nextInt(40))
                        .toList());
                if (random.nextInt(15) == 0) {
                    submit(crowdAround(sent.getLast()));
                }
                erase(
                        Stream.generate(() -> random.nextInt(4) == 0
                                        ? erasure(sent.size() / 4L, identifiers)
                                        : nextEvent(sent, identifiers))
                                .limit(1 + random.nextInt(16))
                                .toList(),
                        logged);
                submit(List.of(new Event(
                        Op.UNSUPPRESS, "u" + epoch, 0, recentAsLink(sent).identifiers())));
                for (var search = new ConcealSearch(1); epoch % 5 == 0 && !search.isDone(); ) {
                    List<Event> entries = spread.read(reads -> search.nextStep(reads, spread.home.erasures()))
                            .events();
                    entries.forEach(entry -> logged.add(entry.op()));
                    submit(entries);
                }
                disturb();
            }
            assertSameAsOneSlice("seed " + seed);
            assertThat(spread.home.chunksBesideGiants())
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(home.chunksBesideGiants());
            spread.close();
            assertThat(spread.memory.usedBytes()).isZero();
        }
        assertThat(logged).contains(Op.DETACH, Op.CONCEAL);
    }

    /** The third edition listed none of so many held partners. */
    @Test
    void anErasureFindsHeldPairsThatNobodyLists() {
        start(1, new Keys(1));
        List.of(home, spread.home).forEach(each -> each.changePolicy(PolicyChange.NONE.underThirdEdition()));
        spread.spreadOver(List.of(1, 2, 3));
        submit(List.of(event(Op.BLOCK, 1, "device:kiosk")));
        submit(IntStream.range(0, 5000)
                .mapToObj(i -> event(Op.LINK, 2, "login:" + i, "device:kiosk"))
                .toList());
        List.of(home, spread.home).forEach(each -> each.changePolicy(PolicyChange.upgrade(3)));

        erase(List.of(event(Op.ERASE, 4, "device:kiosk")), EnumSet.noneOf(Op.class));

        assertSameAsOneSlice("erased");
        assertThat(home.counts()).isEqualTo(new Counts(5000, 5000, 0));
    }

    /** Half of the tenants come from the third edition. Links are confirmed by their flag, and by coming another day. */
    @Test
    void confirmationsIntroductionsAndHubs() {
        int settledRepeats = 0;
        for (int seed = 0; seed < SEEDS * 2; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));

            if (seed % 2 == 0) {
                List.of(home, spread.home).forEach(each -> each.changePolicy(PolicyChange.NONE.underThirdEdition()));
            }
            OldLogs log = new OldLogs(seed, true);
            List<Event> links = new ArrayList<>();
            for (int epoch = 0; epoch < 80; epoch++) {
                if (epoch == 20) {
                    List.of(home, spread.home).forEach(each -> each.changePolicy(PolicyChange.upgrade(1)));
                }
                boolean repeats = !links.isEmpty() && random.nextBoolean();
                List<Event> events = Stream.generate(() -> repeats ? again(links) : log.next())
                        .limit(1 + random.nextInt(12))
                        .toList();
                events.stream().filter(event -> event.op() == Op.LINK).forEach(links::add);
                submit(events);
                if (epoch % 40 == 10 && !links.isEmpty()) {
                    submit(crowdAround(links.getLast()));
                }
                disturb();
            }
            assertSameAsOneSlice("seed " + seed);
            assertThat(spread.home.chunksBesideGiants())
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(home.chunksBesideGiants());
            settledRepeats += spread.settledRepeats;
            spread.close();
        }
        assertThat(settledRepeats).isGreaterThan(SEEDS * 10);
    }

    @Test
    void aSettledRepeatConfirmsItsPairs() {
        long ts = 1_700_000_000_000L;
        start(1, new Keys(1));
        spread.spreadOver(List.of(1, 2, 3));
        submit(List.of(LocalTenant.link(ts, "login:a", "cookie:b"), LocalTenant.link(ts, "login:a", "cookie:c")));

        submit(List.of(
                LocalTenant.flagged(Flags.CONFIRMED, ts, "login:a", "cookie:b"),
                LocalTenant.link(ts + Event.AHEAD_MILLIS_MAX, "login:a", "cookie:c")));

        assertThat(spread.settledRepeats).isEqualTo(2);
        submit(List.of(event(Op.BLOCK, 1, "login:a")));
        assertSameAsOneSlice("confirmed");
        List<Trust> trust = new ArrayList<>();
        whole.walkPairs(
                0, 10, (_, name, value) -> trust.add(Claim.hold(name, value).trust()));
        assertThat(trust).containsExactly(Trust.CONFIRMED, Trust.CONFIRMED);
    }

    @Test
    void aRepeatFromAFastClock() {
        long ts = 1_700_000_000_000L;
        start(1, new Keys(1));
        spread.spreadOver(List.of(1, 2, 3));

        submit(List.of(LocalTenant.link(ts, "login:a", "cookie:c")));
        submit(List.of(LocalTenant.flagged(Flags.UNSURE, ts + 1, "login:a", "cookie:c")));

        assertSameAsOneSlice("after the repeat");
    }

    @Test
    void aRepeatWhoseTimeIsIgnoredIsRemembered() {
        long ts = 1_700_000_000_000L;
        start(1, new Keys(1));
        spread.spreadOver(List.of(1, 2, 3));

        submit(List.of(LocalTenant.link(ts, "login:a", "cookie:c")));
        submit(List.of(LocalTenant.untimed(ts + 2, "login:a", "cookie:c")));
        submit(List.of(LocalTenant.event(Op.UNLINK, "u", ts + 1, "login:a", "cookie:c")));
        submit(List.of(LocalTenant.link(ts + 2, "login:a", "cookie:c")));

        assertSameAsOneSlice("after the second delivery");
    }

    @Test
    void chainsThatGrowIntoGiantsAndBreakUpAgain() {
        int length = Profile.GIANT_ABOVE * 5 / 2;
        for (int seed = 0; seed < SEEDS / 20; seed++) {
            start(seed, seed % 2 == 0 ? new Keys(seed) : Keys.colliding(seed, 12));
            setPolicy(length * 2, Map.of());
            spread.spreadOver(List.of(1, 2, 3));
            submit(IntStream.range(0, length)
                    .mapToObj(i -> chainEvent(Op.LINK, 1, i))
                    .toList());
            int epochsWithGiants = 0;
            for (int epoch = 2; epoch < 80; epoch++) {
                long ts = epoch;
                submit(Stream.generate(
                                () -> chainEvent(anyOp(), ts, random.nextInt(8) * length / 8 + random.nextInt(2) * 90))
                        .limit(1 + random.nextInt(6))
                        .toList());
                disturb();
                epochsWithGiants += home.giants().size(Table.PROFILES) > 0 ? 1 : 0;
            }
            assertSameAsOneSlice("seed " + seed);
            assertThat(epochsWithGiants).isPositive();
        }
    }

    @Test
    void movingTheGiantLineChangesNoResult() {
        int epochsWithGiants = 0;
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 3) : new Keys(seed));
            setPolicy(30, Map.of());
            List<Event> sent = new ArrayList<>();
            for (int epoch = 0; epoch < 40; epoch++) {
                spread.home.giantLine().moveTo(random.nextInt(12));
                submit(Stream.generate(() -> nextEvent(sent, 40)).limit(6).toList());
                disturb();
                epochsWithGiants += spread.home.giants().size(Table.PROFILES) > 0 ? 1 : 0;
            }
            assertSameResults("seed " + seed);
        }
        assertThat(epochsWithGiants).isGreaterThan(SEEDS);
    }

    @Test
    void repeatsAreSettledInTwoRoundsAndStillRaiseTheirMarks() {
        startWithLinkedPair();
        submit(List.of(event(Op.LINK, 20, "login:a", "cookie:b"), event(Op.LINK, 30, "cookie:b")));
        assertThat(spread.settledRepeats).isEqualTo(2);
        assertThat(spread.lastRounds).isEqualTo(2);

        submit(List.of(event(Op.UNLINK, 1, "login:a", "cookie:b"), event(Op.LINK, 20, "login:a", "cookie:b")));
        assertThat(spread.transcript.results.getLast()).contains("STALE");
        assertSameAsOneSlice("repeats");
    }

    @Test
    void aRepeatIsNotSettledWhenALaterEventOfItsEpochCutsThePair() {
        for (Event cut : List.of(event(Op.UNLINK, 1, "login:a", "cookie:b"), event(Op.BLOCK, 1, "cookie:b"))) {
            startWithLinkedPair();
            submit(List.of(event(Op.LINK, 20, "login:a", "cookie:b"), cut, event(Op.LINK, 15, "login:a", "cookie:b")));
            assertThat(spread.settledRepeats).isZero();
            assertThat(spread.transcript.results.getLast()).doesNotContain("APPLIED");
            assertSameAsOneSlice(cut.op().toString());
        }
    }

    @Test
    void aBusyProfileIsSettledAgainSoonAfterItChanges() {
        startWithLinkedPair();
        List<EventBatch> growth = List.of(EventBatch.of(List.of(event(Op.LINK, 11, "login:a", "cookie:c"))));
        List<EventBatch> repeat = List.of(EventBatch.of(List.of(event(Op.LINK, 12, "login:a", "cookie:b"))));
        EpochDraft first = spread.draft(repeat);
        spread.submit(growth);
        EpochDraft second = spread.draft(repeat);

        assertThat(spread.runAfterLastEpoch(first).settledRepeats()).isZero();
        assertThat(spread.runAfterLastEpoch(second).settledRepeats()).isOne();
    }

    @Test
    void anEpochThatVersion1SavedHalfRunIsFinished() {
        start(1, new Keys(1));
        for (Home each : List.of(home, spread.home)) {
            each.changePolicy(PolicyChange.NONE.underFirstEdition());
            each.skipTo(0, 0); // The saved run is of a tenant without a policy entry.
        }
        submit(List.of(event(Op.LINK, 10, "login:a", "cookie:b"), event(Op.LINK, 11, "login:c", "cookie:d")));
        Slice slice = new Slice(home.keys(), spread.memory);
        LocalTenant.drain(whole.scan(), slice::apply);
        submit(List.of(event(Op.LINK, 20, "login:a", "cookie:b"), event(Op.UNLINK, 21, "login:c", "cookie:d")));
        Rules.decide(home, whole, EventBatch.of(List.of(event(Op.LINK, 22, "login:e", "cookie:d"))), 0, null, 1_000);

        var saved = new ByteReader(Base64.getMimeDecoder().decode(HALF_RUN_IN_VERSION_1));
        try (EpochRun run = EpochRun.read(saved, spread.home, spread.memory, Integer.MAX_VALUE)) {
            assertThat(run.step(Long.MAX_VALUE, (_, _, _) -> {})).isTrue();
            run.writeSets().values().forEach(slice::apply);
        }

        assertThat(SliceContent.of(slice)).isEqualTo(SliceContent.of(whole));
    }

    @Test
    void aLargeRangeMovesInPartsOfAboutTheSizeAskedFor() {
        start(1, new Keys(1));
        submit(IntStream.range(0, 10_000)
                .mapToObj(i -> event(Op.LINK, 1, "login:" + i, "cookie:" + i))
                .toList());
        List<Integer> sizes = Stream.generate(() -> spread.moveTowards(List.of(2), 50_000))
                .takeWhile(size -> size > 0)
                .toList();
        assertThat(sizes.subList(0, sizes.size() - 1))
                .hasSizeGreaterThan(5)
                .allMatch(size -> size >= 50_000 && size < 70_000);
        assertSameAsOneSlice("moved");
    }

    private void start(int seed, Keys keys) {
        random = new Random(seed);
        Memory memory = new Memory();
        home = new Home(keys, memory);
        whole = new Slice(keys, memory);
        expected = new Transcript();
        spread = new SpreadTenant(keys, random);
    }

    private void startWithLinkedPair() {
        start(1, new Keys(1));
        spread.spreadOver(List.of(1, 2, 3, 4));
        submit(List.of(event(Op.LINK, 10, "login:a", "cookie:b")));
    }

    private void setPolicy(int maxProfileSize, Map<String, Integer> limits) {
        PolicyChange change = new PolicyChange(maxProfileSize, limits, null, random.nextBoolean(), null, null);
        home.changePolicy(change);
        spread.home.changePolicy(change);
    }

    private void submit(List<Event> events) {
        expected.add(Rules.decide(home, whole, EventBatch.of(events), 0, null, Long.MAX_VALUE));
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

    private void erase(List<Event> erasures, Set<Op> logged) {
        int pairsMax = home.counts().held() < 200 && random.nextInt(4) == 0 ? 4 : ErasurePlanner.HELD_PAIRS_MAX;
        for (EventBatch batch : spread.erase(EventBatch.of(erasures), pairsMax)) {
            expected.add(Rules.decide(home, whole, batch, 0, null, Long.MAX_VALUE));
            logged.add(batch.events().getFirst().op());
        }
    }

    private Event erasure(long now, int identifiers) {
        return new Event(
                Op.ERASE,
                "x" + random.nextInt(4),
                now + random.nextInt(12),
                random.ints(1 + random.nextInt(2), 0, identifiers)
                        .mapToObj(number -> LocalTenant.identifier(spell(number)))
                        .toList(),
                (random.nextBoolean() ? Flags.ONLY_NAMED : 0) | (random.nextInt(6) == 0 ? Flags.SUPPRESS : 0));
    }

    private void disturb() {
        overlapping = random.nextInt(4) > 0;
        if (random.nextInt(3) == 0) {
            spread.moveTowards(
                    random.ints(1 + random.nextInt(6), 1, 8).boxed().distinct().toList(), 1 << random.nextInt(16));
        }
        if (random.nextInt(5) == 0) {
            spread.restartASlice();
        }
    }

    private void assertSameResults(String what) {
        assertThat(spread.transcript.results).as(what).isEqualTo(expected.results);
        assertThat(Changes.decode(home.keys(), spread.transcript.changes.toBytes()))
                .as(what)
                .isEqualTo(Changes.decode(home.keys(), expected.changes.toBytes()));
        assertThat(spread.home.counts()).as(what).isEqualTo(home.counts());
    }

    private void assertSameAsOneSlice(String what) {
        assertSameResults(what);
        assertThat(spread.content()).as(what).isEqualTo(SliceContent.of(whole));
        assertThat(SliceContent.of(spread.home.giants())).as(what).isEqualTo(SliceContent.of(home.giants()));
    }

    /** Half are earlier events again, some with a new time. */
    private Event nextEvent(List<Event> sent, int identifiers) {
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
    private void sweep(long horizon) {
        Horizons horizons = Horizons.NONE.raised("cookie", horizon).raised("phone", horizon);
        SweepSearch search = new SweepSearch(home.policy(), horizons, random.nextLong(Keys.END));
        while (!search.isDone()) {
            submit(spread.read(search::nextStep).events());
        }
    }

    /** Its time is near the horizons. */
    private Event recentAsLink(List<Event> sent) {
        Event old = sent.get(sent.size() - 1 - random.nextInt(Math.min(20, sent.size())));
        return new Event(Op.LINK, null, sent.size() / 4L + random.nextInt(30), old.identifiers());
    }

    private Event expiry(long now, int identifiers) {
        return new Event(
                Op.EXPIRE,
                TYPES[2 + random.nextInt(TYPES.length - 2)],
                now + random.nextInt(12),
                random.ints(random.nextInt(Event.IDENTIFIERS_MAX), 0, identifiers)
                        .mapToObj(number -> LocalTenant.identifier(spell(number)))
                        .toList());
    }

    private Event again(List<Event> links) {
        Event link = links.get(random.nextInt(links.size()));
        long ts = link.ts() + random.nextInt(3) * Event.AHEAD_MILLIS_MAX / 3;
        return new Event(Op.LINK, null, ts, link.identifiers(), random.nextInt(4) == 0 ? Flags.CONFIRMED : Flags.NONE);
    }

    private static List<Event> crowdAround(Event link) {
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

    private String spell(int number) {
        String name = TYPES[number % TYPES.length] + ":" + number;
        if (!name.startsWith("email:")) {
            return name;
        }
        return random.nextInt(3) == 0 ? name + "@example.com" : Identifiers.hashed(name + "@example.com");
    }

    private Op anyOp() {
        return random.nextInt(3) == 0 ? OPS[random.nextInt(OPS.length)] : Op.LINK;
    }

    private static Event chainEvent(Op op, long ts, int place) {
        return event(op, ts, "cookie:" + place, "cookie:" + (place + 1));
    }

    private static Event event(Op op, long ts, String... identifiers) {
        return new Event(
                op,
                "e" + ts,
                ts,
                Arrays.stream(identifiers).map(LocalTenant::identifier).toList());
    }
}

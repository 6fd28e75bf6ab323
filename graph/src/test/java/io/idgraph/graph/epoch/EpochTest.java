package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.EmailTrust;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.rules.OldLogs;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a tenant is spread, batched, moved and restarted, it ends with the very records of a one-slice tenant. */
class EpochTest extends EpochFixture {

    /** What release 0.1.0 saved after the first two events of {@link #anEpochThatVersion1SavedHalfRunIsFinished}. */
    private static final String HALF_RUN_IN_VERSION_1 = """
            AYCAgIAQAQEoBwAAAIEoAgPiAAIBoCoBsJEqAgPiEAIBwCoB0IEsAgPiIAIB4CoB0AEBAh4R1XgJJfngFgIBAAELAAAAAAACAcAq
            AdACAgACAwAQANntsn9SBgQAYfLpl/KKBAEBDDnyEsbF9mAEKAIAAQABewDZ7bJ/UgYGAGHy6ZfyigQR1XgJJfngEAEAKgHQAwQA
            AwEAAQEAAAARlXWjSRByEAEAAgHAAgQAAgEAAQAAAAAS3Tem87TAB2Hy6ZfyigMTOiSE6ZTACgYCAcAqAdACAioUPKIXOKzQEhDR
            3TyiFzis0MCtI2kXPMWTAAAClXWjSRByAADVeAkl+eAAAAHdN6bztMAAAAEC2e2yf1IGAAAJ2e2yf1IGAAAMPDyiFzis0AAAGSQ8
            ohc4rNAQ0d08ohc4rNDArSNpFzzFkwA6JITplMAAABEjOiSE6ZTABgIBwCoB0AICKgIAAAI=
            """;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tinyWorlds(boolean hasAliases) {
        aliasTypes = hasAliases ? List.of("crm") : List.of();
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

    /** Half of the tenants come from the third edition. Half of those stay under the fifth for a while, where another day confirms. */
    @Test
    void confirmationsIntroductionsAndHubs() {
        int settledRepeats = 0;
        for (int seed = 0; seed < SEEDS * 2; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));

            change(
                    seed % 2 == 0
                            ? PolicyChange.NONE.underThirdEdition()
                            : PolicyChange.NONE.withWeakJoins(WeakJoins.FIRST));
            OldLogs log = new OldLogs(seed, true);
            List<Event> links = new ArrayList<>();
            for (int epoch = 0; epoch < 80; epoch++) {
                if (epoch == 20 || epoch == 65) {
                    change(PolicyChange.upgrade(1)
                            .under(epoch == 20 && seed % 4 == 0 ? Edition.FIFTH : Edition.CURRENT));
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
            assertThat(LocalTenant.chunksBesideGiants(spread.home))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(LocalTenant.chunksBesideGiants(home));
            settledRepeats += spread.settledRepeats;
            spread.close();
        }
        assertThat(settledRepeats).isGreaterThan(SEEDS * 10);
    }

    private void change(PolicyChange change) {
        List.of(home, spread.home).forEach(each -> each.changePolicy(change));
    }

    @ParameterizedTest
    @CsvSource({"FIFTH, CONFIRMED", "SIXTH, PLAIN"})
    void aSettledRepeatOnALaterDayConfirmsOnlyUnderTheFifthEdition(Edition edition, EmailTrust afterADay) {
        long ts = 1_700_000_000_000L;
        start(1, new Keys(1));
        change(PolicyChange.NONE.under(edition));
        spread.spreadOver(List.of(1, 2, 3));
        submit(List.of(LocalTenant.link(ts, "login:a", "cookie:b"), LocalTenant.link(ts, "login:a", "cookie:c")));

        submit(List.of(LocalTenant.flagged(Flags.CONFIRMED, ts, "login:a", "cookie:b")));
        int settledBefore = spread.settledRepeats;

        submit(List.of(
                LocalTenant.flagged(Flags.CONFIRMED, ts + 1, "login:a", "cookie:b"),
                LocalTenant.link(ts + Event.AHEAD_MILLIS_MAX, "login:a", "cookie:c")));

        assertThat(spread.settledRepeats).isEqualTo(settledBefore + 2);
        submit(List.of(event(Op.BLOCK, 1, "login:a")));
        assertSameAsOneSlice("confirmed");
        List<EmailTrust> trust = new ArrayList<>();
        whole.walkPairs(
                0, 10, (_, name, value) -> trust.add(Claim.hold(name, value).trust()));
        assertThat(trust).containsExactlyInAnyOrder(EmailTrust.CONFIRMED, afterADay);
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
        Rules.decide(home, whole, EventBatch.of(List.of(event(Op.LINK, 22, "login:e", "cookie:d"))), 0, 1_000);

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
}

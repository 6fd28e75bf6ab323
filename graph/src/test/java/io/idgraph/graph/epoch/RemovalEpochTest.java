package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A spread tenant expires and erases just as a whole one does. */
class RemovalEpochTest extends EpochFixture {
    /** Horizons rise within epochs and between a draft and its run, so settled repeats lose identifiers too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tinyWorldsThatExpire(boolean hasAliases) {
        aliasTypes = hasAliases ? List.of("crm") : List.of();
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
            assertThat(LocalTenant.chunksBesideGiants(spread.home))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(LocalTenant.chunksBesideGiants(home));
            settledRepeats += spread.settledRepeats;
            removed += home.counters().removedIdentifiers;
            spread.close();
            assertThat(spread.memory.usedBytes()).isZero();
        }
        assertThat(settledRepeats).isGreaterThan(SEEDS * 5);
        assertThat(removed).isGreaterThan(SEEDS * 10L);
    }

    /** Some erasures have more held pairs than their epoch takes. Those who come back repeat links from below their floors. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void tinyWorldsThatErase(boolean hasAliases, boolean leavesHeldPairs) {
        aliasTypes = hasAliases ? List.of("crm") : List.of();
        Set<Op> logged = EnumSet.noneOf(Op.class);
        for (int seed = 0; seed < SEEDS; seed++) {
            start(seed, seed % 3 == 0 ? Keys.colliding(seed, 2 + seed % 5) : new Keys(seed));
            setPolicy(2 + random.nextInt(40), Map.of("login", 1 + random.nextInt(2)));
            int giantLine = seed % 4 == 1 ? 1 + random.nextInt(4) : Profile.GIANT_ABOVE;
            List.of(home, spread.home).forEach(each -> each.giantLine().moveTo(giantLine));
            int identifiers = 6 + random.nextInt(seed % 2 == 0 ? 10 : 80);
            List<Event> sent = new ArrayList<>();
            spread.leavesHeldPairs = leavesHeldPairs;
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
                for (var search = new ConcealSearch(spread.home.erasures()); epoch % 5 == 0 && !search.isDone(); ) {
                    List<Event> entries = spread.read(reads -> search.nextStep(reads, spread.home.erasures()))
                            .events();
                    entries.forEach(entry -> logged.add(entry.op()));
                    submit(entries);
                }
                disturb();
            }
            assertSameAsOneSlice("seed " + seed);
            assertThat(LocalTenant.chunksBesideGiants(spread.home))
                    .as("seed %d", seed)
                    .containsExactlyElementsOf(LocalTenant.chunksBesideGiants(home));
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
}

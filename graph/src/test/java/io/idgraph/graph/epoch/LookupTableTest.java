package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry.Copy;
import io.idgraph.graph.lookup.LookupEntry.Pointer;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The lookup table says what the index and the profiles say, whenever it is filled and whatever happens meanwhile. */
class LookupTableTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final List<Op> CUTS = List.of(Op.UNLINK, Op.UNLINK, Op.BLOCK, Op.UNBLOCK, Op.RELEASE);

    private int copies;
    private int pointers;
    private boolean hasAliases;

    @Test
    void everyEntryIsRightAndACompleteTableLacksNone() {
        checkEntries(false);
    }

    @Test
    void aRemovedIdentifierLosesItsEntry() {
        checkEntries(true);
    }

    @Test
    void soDoesAnAliasThatGoesWithItsAnchor() {
        hasAliases = true;
        checkEntries(true);
    }

    private void checkEntries(boolean expires) {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            var tenant = new SpreadTenant(seed % 3 == 0 ? Keys.colliding(seed, 4) : new Keys(seed), random);
            List<Identifier> all = new ArrayList<>(cookies(8 + random.nextInt(60)));
            if (hasAliases) {
                tenant.home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of("legacy")));
                IntStream.range(0, all.size() / 3).forEach(i -> all.add(i * 3, Identifier.of("legacy:a" + i)));
            }
            int copiedSizeMax = random.nextInt(8);
            for (int step = 0; step < 50; step++) {
                tenant.home.giantLine().moveTo(seed % 2 == 0 ? 1 + random.nextInt(12) : Profile.GIANT_ABOVE);
                long ts = step;
                tenant.submitOverlapping(Stream.generate(() -> expires && random.nextInt(6) == 0
                                ? expiry(random, ts, all)
                                : randomEvent(random, ts, all))
                        .limit(1 + random.nextInt(8))
                        .gather(Gatherers.windowFixed(3))
                        .map(events -> List.of(EventBatch.of(events)))
                        .toList());
                if (expires && random.nextInt(5) == 0) {
                    var erasure = new Event(
                            Op.ERASE,
                            "x" + step,
                            ts,
                            List.of(all.get(random.nextInt(all.size()))),
                            random.nextBoolean() ? Flags.ONLY_NAMED : Flags.NONE);
                    tenant.erase(EventBatch.of(List.of(erasure)), ErasurePlanner.HELD_PAIRS_MAX);
                }
                if (step > seed % 20) {
                    tenant.fillLookupTable(copiedSizeMax, 1 << random.nextInt(9));
                }
                tenant.moveTowards(random.ints(3, 1, 6).boxed().distinct().toList(), 1 << random.nextInt(12));
                assertEntriesAreRight(tenant, all, "seed " + seed + ", step " + step);
                if (seed % 3 > 0) { // An identifier that shares a stored one's key may get a pointer.
                    assertThat(all)
                            .filteredOn(each -> tenant.lookupEntry(each) != null)
                            .allMatch(each -> tenant.resolve(List.of(each), false)
                                            .profiles()
                                            .getFirst()
                                    != null);
                }
            }
            assertThat(tenant.home.lookupCoverage().isComplete()).isTrue();
            tenant.close();
        }
        assertThat(List.of(copies, pointers)).allMatch(count -> count > 100 * SEEDS);
    }

    @Test
    void aCopyTakesOneRoundAndAPointerTwo() {
        var tenant = new SpreadTenant(new Keys(1), new Random(1));
        List<Identifier> all = cookies(7);
        tenant.spreadOver(List.of(1, 2, 3));
        tenant.fillLookupTable(2, Integer.MAX_VALUE);
        tenant.submit(List.of(EventBatch.of(List.of(
                new Event(Op.LINK, "a", 1, all.subList(0, 2)), new Event(Op.LINK, "b", 1, all.subList(2, 4))))));
        tenant.submit(List.of(EventBatch.of(List.of(new Event(Op.LINK, "c", 2, all.subList(3, 6))))));

        List<Integer> rounds = all.stream()
                .map(identifier -> {
                    tenant.resolve(List.of(identifier), true);
                    return tenant.lastRounds;
                })
                .toList();

        assertThat(rounds).containsExactly(1, 1, 2, 2, 2, 2, 1);
        tenant.close();
    }

    private void assertEntriesAreRight(SpreadTenant tenant, List<Identifier> all, String what) {
        Resolution expected = tenant.resolve(all, false);
        boolean complete = tenant.home.lookupCoverage().isComplete();
        for (int i = 0; i < all.size(); i++) {
            ProfileView profile = expected.profiles().get(i);
            switch (tenant.lookupEntry(all.get(i))) {
                case null -> assertThat(complete ? profile : null).as(what).isNull();
                case Pointer _ -> pointers++;
                case Copy copy -> {
                    copies++;
                    assertThat(copy.view(new ProfileIds(tenant.home.keys())))
                            .as(what)
                            .isEqualTo(profile);
                }
            }
        }
        assertThat(tenant.resolve(all, complete)).as(what).isEqualTo(expected);
    }

    private static List<Identifier> cookies(int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> Identifier.of("cookie:" + n))
                .toList();
    }

    private static Event expiry(Random random, long ts, List<Identifier> all) {
        int first = random.nextInt(all.size() - 3);
        return new Event(Op.EXPIRE, "cookie", ts, all.subList(first, first + 1 + random.nextInt(4)));
    }

    /** Neighbours, so that chains grow and cuts find their pairs. */
    private static Event randomEvent(Random random, long ts, List<Identifier> all) {
        int first = random.nextInt(all.size() - 1);
        Op op = random.nextInt(3) == 0 ? CUTS.get(random.nextInt(CUTS.size())) : Op.LINK;
        return new Event(op, "e" + random.nextLong(), ts, all.subList(first, first + 2));
    }
}

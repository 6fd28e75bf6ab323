package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.graph.table.Memory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a whole or spread tenant's log holds, its profiles keep to their share of the heap, and no result depends on that. */
class HeapBudgetTest extends EpochFixture {
    private static final int PEOPLE = 12;
    private static final int GIANTS = 2;
    private static final int ROUNDS = 25;

    private final Set<Op> logged = EnumSet.noneOf(Op.class);

    /** Apart from the fixture's, whose use depends on where the rules pause. */
    private Random story;

    private long budget;
    private long mostOnHeap;
    private long now;

    @Test
    void anyMixOfGrowthSplitsBlocksAndUnblocks() {
        for (int seed = 0; seed < SEEDS / 15; seed++) {
            List<Object> withAmpleHeap = run(seed, Long.MAX_VALUE / 2);
            long needed = mostOnHeap;

            assertThat(run(seed, needed * (seed % 4) / 8)).as("seed %d", seed).isEqualTo(withAmpleHeap);
        }
        assertThat(logged).containsAll(EnumSet.complementOf(EnumSet.of(Op.DETACH)));
    }

    private List<Object> run(int seed, long heapBytes) {
        budget = heapBytes;
        mostOnHeap = 0;
        now = 0;
        story = new Random(seed);
        var memory = new Memory(budget);
        start(seed, new Keys(seed), memory, new Memory(budget));
        spread.spreadOver(List.of(1, 2, 3));
        int giantLine = seed % 3 == 1 ? 40 : Profile.GIANT_ABOVE;
        homes().forEach(each -> each.giantLine().moveTo(giantLine));
        changePolicy(10_000);
        IntStream.range(0, PEOPLE).forEach(person -> send(grow(person, 0, sizeOf(person))));
        for (int round = 1; round <= ROUNDS; round++) {
            now += 10;
            send(Stream.generate(this::anyEvents).limit(8).flatMap(List::stream).toList());
            repair();
            if (round % 5 == 0) {
                changePolicy(story.nextBoolean() ? 10_000 : 60 + story.nextInt(2_000));
                eraseSomeone();
            }
        }
        expireCookies();
        assertSameAsOneSlice("seed " + seed);
        List<Object> results = List.of(
                expected.results,
                Changes.decode(home.keys(), expected.changes.toBytes()),
                SliceContent.of(whole),
                SliceContent.of(home.giants()));
        home.close();
        whole.close();
        spread.close();
        assertThat(memory.usedBytes()).isZero();
        assertThat(spread.memory.usedBytes()).isZero();
        return results;
    }

    private List<Event> anyEvents() {
        int person = story.nextInt(story.nextBoolean() ? GIANTS : PEOPLE);
        int place = story.nextInt(8) * sizeOf(person) / 8 + 1;
        String[] joint = {cookie(person, place - 1), cookie(person, place)};
        String stranger = cookie(story.nextInt(PEOPLE), 0);
        return switch (story.nextInt(13)) {
            case 0 -> grow(person, sizeOf(person) + story.nextInt(30), 20);
            case 1, 2 -> List.of(event(Op.UNLINK, "cut", joint));
            case 3 -> List.of(event(Op.LINK, null, joint));
            case 4 -> List.of(event(story.nextBoolean() ? Op.RELEASE : Op.RETRY, "join", joint));
            case 5 -> List.of(event(Op.BLOCK, "block", story.nextBoolean() ? device(person) : joint[0]));
            case 6 -> List.of(event(Op.UNBLOCK, "unblock", device(person), joint[0]));
            case 7 -> List.of(event(Op.LINK, null, device(person), stranger));
            case 8 -> List.of(event(Op.LINK, null, "login:" + person, "crm:" + story.nextInt(PEOPLE)));
            case 9 ->
                List.of(LocalTenant.flagged(
                        story.nextBoolean() ? Flags.CONFIRMED : Flags.NONE,
                        now,
                        "login:" + person,
                        "email:" + story.nextInt(PEOPLE) + "@example.com"));
            case 10 -> List.of(event(Op.HOLD, "revert-", joint), event(Op.RETRY, "revert-", joint));
            case 11 -> List.of(event(Op.UNLINK, "revert-new-", joint));
            default -> List.of(event(Op.PART, "part", device(person)), event(Op.UNSUPPRESS, "again", joint[0]));
        };
    }

    /** A chain of cookies, whose first hundred hang on the person's device too. */
    private List<Event> grow(int person, int from, int count) {
        List<Event> links = new ArrayList<>(List.of(event(Op.LINK, null, "login:" + person, device(person))));
        for (int place = from; place < from + count; place++) {
            String before = place < 100 && place % 4 == 0 ? device(person) : cookie(person, place - 1);
            links.add(event(Op.LINK, null, before, cookie(person, place)));
        }
        return links;
    }

    private void changePolicy(int maxProfileSize) {
        PolicyChange change = new PolicyChange(
                        maxProfileSize, Map.of("login", 1 + story.nextInt(3)), null, true, null, null)
                .withAliasTypes(List.of("crm"));
        homes().forEach(each -> each.changePolicy(change));
    }

    private void repair() {
        for (var search = new RepairSearch(); spread.home.needsRepair(); ) {
            Repairs step = spread.read(search::nextStep);
            send(step.events().events());
            homes().forEach(each -> each.repairsDone(step.progress()));
        }
    }

    /** With as many held pairs as one epoch takes, so that the log does not depend on the fixture's choice. */
    private void eraseSomeone() {
        int person = story.nextInt(PEOPLE);
        int flags = story.nextBoolean() ? Flags.ONLY_NAMED : Flags.NONE;
        var erasure = new Event(Op.ERASE, "erase" + now, now, List.of(LocalTenant.identifier(device(person))), flags);
        erase(List.of(erasure), logged, ErasurePlanner.HELD_PAIRS_MAX);
        requireWithinBudget();
        for (var search = new ConcealSearch(spread.home.erasures()); !search.isDone(); ) {
            send(spread.read(reads -> search.nextStep(reads, spread.home.erasures()))
                    .events());
        }
    }

    private void expireCookies() {
        for (var search = new SweepSearch(home.policy(), Horizons.NONE.raised("cookie", 5), 0); !search.isDone(); ) {
            send(spread.read(search::nextStep).events());
        }
    }

    private void send(List<Event> events) {
        if (!events.isEmpty()) {
            events.forEach(event -> logged.add(event.op()));
            submit(events);
            requireWithinBudget();
        }
    }

    /** The giant and the other profile that were used last may stay, however large they are. */
    private void requireWithinBudget() {
        for (List<Slice> slices : List.of(List.of(whole, home.giants()), List.of(spread.home.giants()))) {
            long[] live = slices.stream()
                    .flatMap(Slice::liveProfiles)
                    .mapToLong(LargeRecord::bytes)
                    .sorted()
                    .toArray();
            mostOnHeap = Math.max(mostOnHeap, LongStream.of(live).sum());
            assertThat(LongStream.of(live).limit(Math.max(0, live.length - 2)).sum())
                    .isLessThanOrEqualTo(budget);
        }
    }

    private Stream<Home> homes() {
        return Stream.of(home, spread.home);
    }

    private Event event(Op op, String id, String... identifiers) {
        return LocalTenant.event(op, id == null ? null : id + story.nextInt(1_000_000), now, identifiers);
    }

    /** From just short of the packed form's limit, so that some outgrow it. */
    private static int sizeOf(int person) {
        return person < GIANTS ? Profile.GIANT_ABOVE + 200 : 45 + 8 * person;
    }

    private static String device(int person) {
        return "device:" + person;
    }

    private static String cookie(int person, int place) {
        return "cookie:" + person + "~".repeat(20) + place;
    }
}

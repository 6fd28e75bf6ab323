package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Identifiers;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/**
 * Random stories with every op, in which links are delayed and resent. A {@link StampJudge} watches a whole tenant, and a
 * spread one must give the same stamps.
 */
class StampPropertiesTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 100);
    private static final int STEPS = 120;
    private static final long START = 1_700_000_000_000L;
    private static final List<String> WORLD = List.of(
            "login:ann",
            "login:bob",
            "email:ann@shop.org",
            "email:bob@shop.org",
            "phone:+14155552671",
            "phone:+14155552672",
            "card:k",
            "old:o",
            "device:d",
            "cookie:a",
            "cookie:b");

    private final Map<String, Integer> verdicts = new HashMap<>();
    private final Set<Op> ops = EnumSet.noneOf(Op.class);

    @Test
    void aStampIsTheIdJustAfterItsLinkAndNeverALaterHolders() {
        for (int seed = 0; seed < SEEDS; seed++) {
            new Story(seed).play();
        }

        assertThat(ops).containsAll(EnumSet.allOf(Op.class));
        assertThat(verdicts)
                .containsOnlyKeys("new", "late", "left out", "passed on", "may have passed on")
                .allSatisfy((verdict, count) -> assertThat(count).as(verdict).isGreaterThan(SEEDS / 3));
    }

    private final class Story {
        private final int seed;
        private final Random random;
        private final LocalTenant whole;
        private final SpreadTenant spread;
        private final StampJudge judge;
        private final Transcript expected = new Transcript();
        private final List<Event> sent = new ArrayList<>();
        private final List<StampJudge.Sighting> sightings = new ArrayList<>();
        private final List<Event> unspread = new ArrayList<>();
        private long now = START;

        Story(int seed) {
            this.seed = seed;
            random = new Random(seed);
            Keys keys = seed % 5 == 0 ? Keys.colliding(seed, 3) : new Keys(seed);
            whole = new LocalTenant(keys, new Memory());
            spread = new SpreadTenant(keys, new Random(seed));
            judge = new StampJudge(
                    whole, WORLD.stream().map(LocalTenant::identifier).toList());
        }

        void play() {
            spread.spreadOver(List.of(1, 2, 3));
            int giantLine = seed % 3 == 0 ? 1 + random.nextInt(2) : Profile.GIANT_ABOVE;
            List.of(whole.home, spread.home).forEach(home -> home.giantLine().moveTo(giantLine));
            change(PolicyChange.NONE.withAliasTypes(List.of("old")));
            for (int step = 0; step < STEPS; step++) {
                now += 1_000;
                takeStep();
            }
            flush();
            assertThat(spread.transcript.results).as("seed %d", seed).isEqualTo(expected.results);
            whole.close();
            spread.close();
        }

        private void takeStep() {
            int choice = random.nextInt(100);
            if (choice < 30 || sightings.isEmpty()) {
                deliver(sight(), false);
            } else if (choice < 35) {
                sight(); // It is delayed.
            } else if (choice < 65) {
                deliver(sightings.get(random.nextInt(sightings.size())), random.nextInt(8) == 0);
            } else if (choice < 93 || sent.isEmpty()) {
                sent.add(decision());
                apply(sent.getLast());
            } else if (choice < 95) {
                apply(sent.get(random.nextInt(sent.size())));
            } else if (choice < 97) {
                repair();
            } else {
                change(anyPolicy());
            }
        }

        private StampJudge.Sighting sight() {
            int flags = random.nextInt(3) == 0 ? Flags.CONFIRMED : random.nextInt(20) == 0 ? Flags.UNSURE : Flags.NONE;
            long ts = random.nextInt(30) == 0 ? 0 : now + (random.nextInt(20) == 0 ? 20_000 : 0);
            String id = random.nextInt(4) == 0 ? "l" + now : null;
            sightings.add(judge.sight(new Event(Op.LINK, id, ts, some(1 + random.nextInt(3)), flags)));
            return sightings.getLast();
        }

        /** A sender that cannot keep a link's time gives it an ID. */
        private void deliver(StampJudge.Sighting sighting, boolean hasNewTime) {
            Event link = sighting.link();
            long ts = hasNewTime && link.id() != null && sighting.wasDelivered() ? now : link.ts();
            int asks = random.nextInt(8) == 0 ? Flags.NONE : Flags.ASKS_FOR_STAMP;
            Event event = new Event(Op.LINK, link.id(), ts, link.identifiers(), link.flags() | asks);
            Decided decided = apply(event);
            judge.judge(sighting, event, decided.outcomes(), "seed " + seed)
                    .forEach(verdict -> verdicts.merge(verdict, 1, Integer::sum));
        }

        private Event decision() {
            String id = "e" + now;
            return switch (random.nextInt(28)) {
                case 0, 1, 2, 3 -> new Event(Op.RELEASE, id, now, some(2));
                case 4 -> new Event(Op.RETRY, id, 0, some(3));
                case 5 -> new Event(Op.RETRY, "revert-" + now + "-unconfirmed", 0, some(2));
                case 6 -> new Event(Op.HOLD, id, now, some(3));
                case 7 -> new Event(Op.HOLD, "revert-weld-" + now, now, some(3));
                case 8 -> new Event(Op.UNLINK, "revert-new-" + now, now, some(3));
                case 9, 10 -> new Event(Op.BLOCK, id, random.nextBoolean() ? now : 0, some(1));
                case 11, 12, 13 -> new Event(Op.UNBLOCK, id, now, some(6));
                case 14 -> new Event(Op.PART, id, 0, some(4));
                case 15 -> new Event(Op.ERASE, id, now, some(1), random.nextInt(4) == 0 ? Flags.SUPPRESS : Flags.NONE);
                case 16 -> new Event(Op.ERASE, id, now, some(1), Flags.ONLY_NAMED);
                case 17 -> new Event(Op.UNSUPPRESS, id, now, some(6));
                case 18 -> new Event(Op.DETACH, id, 0, some(2));
                case 19, 20 ->
                    new Event(
                            Op.EXPIRE,
                            List.of("phone", "card", "cookie").get(random.nextInt(3)),
                            now - 1_000L * random.nextInt(40),
                            some(WORLD.size()));
                default -> new Event(Op.UNLINK, id, now, some(2 + random.nextInt(3)));
            };
        }

        private PolicyChange anyPolicy() {
            List<String> weak = new ArrayList<>(List.of("device", "cookie"));
            weak.addAll(List.of("phone", "card").subList(random.nextInt(2), 1 + random.nextInt(2)));
            return new PolicyChange(
                            4 + random.nextInt(12), Map.of("login", 1 + random.nextInt(2)), weak, true, null, null)
                    .withEmails(random.nextBoolean(), null)
                    .withWeakJoins(WeakJoins.values()[random.nextInt(WeakJoins.values().length)]);
        }

        private List<Identifier> some(int count) {
            return random.ints(0, WORLD.size())
                    .distinct()
                    .limit(count)
                    .mapToObj(WORLD::get)
                    .map(name -> name.startsWith("email:") && random.nextInt(4) == 0 ? Identifiers.hashed(name) : name)
                    .map(LocalTenant::identifier)
                    .toList();
        }

        /** A copy finds what to do, so that the judge sees each event by itself. */
        private void repair() {
            LocalTenant copy = whole.restoredCopy();
            copy.repair().forEach(this::apply);
            var search = new ConcealSearch(whole.home.erasures());
            while (!search.isDone()) {
                whole.read(reads -> search.nextStep(reads, whole.home.erasures()))
                        .events()
                        .forEach(this::apply);
            }
            copy.close();
        }

        private void change(PolicyChange change) {
            flush();
            whole.home.changePolicy(change);
            spread.home.changePolicy(change);
        }

        private Decided apply(Event event) {
            ops.add(event.op());
            Decided decided = whole.apply(event);
            expected.add(decided);
            judge.watch(event);
            if (event.op() == Op.ERASE) {
                flush();
                spread.erase(EventBatch.of(List.of(event)), ErasurePlanner.HELD_PAIRS_MAX);
            } else {
                unspread.add(event);
            }
            return decided;
        }

        /** In epochs of up to eight events, which overlap. */
        private void flush() {
            List<List<EventBatch>> epochs = new ArrayList<>();
            while (!unspread.isEmpty()) {
                List<Event> some = unspread.subList(0, Math.min(unspread.size(), 1 + random.nextInt(8)));
                epochs.add(List.of(EventBatch.of(some)));
                some.clear();
            }
            epochs.stream().gather(Gatherers.windowFixed(2)).forEach(spread::submitOverlapping);
        }
    }
}

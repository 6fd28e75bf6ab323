package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import io.idgraph.testkit.traffic.Households;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seeded logs, in random steps and with restarts, must give exactly what the naive model gives. */
class RulesAgainstModelTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final long[] ODD_TIMES = {0, -1, Long.MIN_VALUE + 1, -(1L << 47), (1L << 47) - 1, Long.MAX_VALUE};

    private Memory memory;
    private Random random;
    private boolean expiries;

    @Test
    void tinyWorlds() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            ModelComparison comparison = start(seed, 1 + seed % 6);
            TinyWorld world = new TinyWorld(seed, 0, 6 + random.nextInt(30));
            for (int batch = 0; batch < 40; batch++) {
                if (batch % 10 == 0) {
                    comparison.setPolicy(anyPolicy()
                            .withEmails(random.nextInt(4) > 0, seed % 4 != 3)
                            .withWeakJoins(WeakJoins.values()[random.nextInt(WeakJoins.values().length)]));
                }
                if (seed % 2 == 1 && batch % 10 == 5) {
                    comparison.moveGiantLine(1 + batch / 20);
                }
                comparison.apply(world.next(1 + random.nextInt(30)).stream()
                        .map(this::withAnyTime)
                        .toList());
                comparison.compareReads(world.identifier(), world.identifier());
                if (random.nextInt(10) == 0) {
                    comparison.compareState();
                    comparison.restart();
                }
            }
            finish(comparison);
            seen.addAll(comparison.seen.keySet());
        }
        assertThat(seen)
                .contains("APPLIED", "HELD", "STALE", "DUPLICATE")
                .contains("BLOCKED", "PROFILE_SIZE", "TYPE_LIMIT", "SHARED", "UNCONFIRMED")
                .contains("CREATED", "GROWN", "MERGED", "SPLIT")
                .contains("TWINS", "RESPELT");
    }

    /** The model's repair gives the retries and parts, at once in some logs and late in others. */
    @Test
    void householdsAroundIntroductionsAndBlocks() {
        for (int seed = 0; seed < SEEDS * 20; seed++) {
            ModelComparison comparison = start(seed, 4);
            Households households = new Households(seed, seed % 3 == 0);
            for (int step = 0; step < 60; step++) {
                if (step == 0 || random.nextInt(150) == 0) {
                    Policy policy = households.anyPolicy();
                    comparison.setPolicy(policy.withEmails(policy.confirmEmails(), seed % 7 > 0));
                }
                comparison.apply(List.of(households.next()));
                if (random.nextInt(1 + seed % 4) == 0) {
                    comparison.applyRepairsOfModel();
                }
                if (random.nextInt(30) == 0) {
                    comparison.restart();
                }
            }
            finish(comparison);
        }
    }

    @Test
    void householdsThatExpire() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS * 20; seed++) {
            ModelComparison comparison = start(seed, 4);
            Households households = new Households(seed, false);
            Policy policy = households.anyPolicy();
            comparison.setPolicy(policy.maxProfileSize() < Policy.DEFAULT.maxProfileSize() ? Policy.DEFAULT : policy);
            if (seed % 5 == 4) {
                comparison.moveGiantLine(1 + seed % 3);
            }
            for (int step = 0; step < 80; step++) {
                comparison.apply(List.of(
                        step > 3 && random.nextInt(6) == 0
                                ? anyExpiry(comparison, households.nextExpiry())
                                : households.next()));
                comparison.repair();
                comparison.compareReads(households.identifier(), households.identifier());
                if (random.nextInt(30) == 0) {
                    comparison.compareState();
                    comparison.restart();
                }
            }
            finish(comparison);
            seen.addAll(comparison.seen.keySet());
        }
        assertThat(seen).contains("EXPIRED", "SHRUNK", "ENDED", "SPLIT");
    }

    @Test
    void householdsThatErase() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS * 15; seed++) {
            ModelComparison comparison = start(seed, 4);
            Households households = new Households(seed, seed % 4 == 0);
            Policy policy = households.anyPolicy();
            comparison.setPolicy(policy.maxProfileSize() < Policy.DEFAULT.maxProfileSize() ? Policy.DEFAULT : policy);
            if (seed % 5 == 4) {
                comparison.moveGiantLine(1 + seed % 3);
            }
            Set<String> named = new TreeSet<>();
            for (int step = 0; step < 100; step++) {
                int dice = step < 8 ? 9 : random.nextInt(16);
                Event event = dice < 2
                        ? households.nextErasure()
                        : dice == 2 && seed % 2 == 0
                                ? anyExpiry(comparison, households.nextExpiry())
                                : households.next();
                // The other types' values are so short that any bytes may look like them.
                event.identifiers().stream()
                        .filter(text -> text.matches("(email|phone|crm).*"))
                        .forEach(named::add);
                comparison.apply(List.of(event));
                if (random.nextInt(25) == 0) {
                    comparison.requireNoRemains(named);
                    comparison.compareState();
                    comparison.restart();
                }
                if (seed % 4 == 0) {
                    comparison.applyRepairsOfModel();
                } else {
                    comparison.repair();
                }
                comparison.compareReads(households.identifier(), households.identifier());
            }
            finish(comparison);
            seen.addAll(comparison.seen.keySet());
        }
        assertThat(seen).contains("ERASED", "EXPIRED", "SHRUNK", "ENDED", "SPLIT", "HELD_PARTNER");
    }

    /** Packed, large and giant profiles, and twins, lose members in bulk while they are cut and joined. */
    @Test
    void largeProfilesThatExpireAndAreErased() {
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            ModelComparison comparison = start(seed, 8);
            boolean large = seed % 10 == 0;
            if (seed % 2 == 1) {
                comparison.moveGiantLine(1 + seed % 8);
            }
            expiries = true;
            cutAndJoin(comparison, large ? Profile.GIANT_ABOVE * 2 : PackedProfile.MEMBERS_MAX * 3, 80);
        }
    }

    @Test
    void repairMakesTheModelsEntriesInItsOrder() {
        Set<Op> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS * 20; seed++) {
            ModelComparison comparison = start(seed, 4);
            Households households = new Households(seed, false);
            Policy policy = households.anyPolicy();
            // The model's repair blocks nobody for the mere number of partners.
            comparison.setPolicy(policy.maxProfileSize() < Policy.DEFAULT.maxProfileSize() ? Policy.DEFAULT : policy);
            for (int step = 0; step < 60; step++) {
                comparison.apply(List.of(households.next()));
                comparison.repair().forEach(entry -> seen.add(entry.op()));
            }
            finish(comparison);
        }
        assertThat(seen).containsExactlyInAnyOrder(Op.BLOCK, Op.PART, Op.RETRY);
    }

    @Test
    void denseProfilesReachTheEdgeLimit() {
        for (int seed = 0; seed < SEEDS / 10; seed++) {
            ModelComparison comparison = start(seed, 4);
            int size = 30 + random.nextInt(20);
            comparison.setPolicy(Policy.cappedAt(size));
            for (int batch = 0; batch < 60; batch++) {
                Op op = batch < 30 || batch % 2 == 0 ? Op.LINK : Op.values()[random.nextInt(Op.EXPIRE.ordinal())];
                List<String> identifiers = random.ints(0, size + 2)
                        .distinct()
                        .limit(2 + random.nextInt(15))
                        .mapToObj(RulesAgainstModelTest::member)
                        .toList();
                comparison.apply(List.of(new Event(op, "e" + batch, batch, identifiers)));
            }
            finish(comparison);
            assertThat(comparison.seen).containsKey("EDGE_LIMIT");
        }
    }

    @Test
    void profilesThatOutgrowThePackedFormAndShrinkBack() {
        for (int seed = 0; seed < SEEDS / 5; seed++) {
            cutAndJoin(start(seed, 8), PackedProfile.MEMBERS_MAX * 3, 150);
        }
    }

    @Test
    void profilesThatBecomeGiantsAndShrinkBack() {
        int stepsWithGiants = 0;
        for (int seed = 0; seed < SEEDS / 20; seed++) {
            int steps = cutAndJoin(start(seed, 12), Profile.GIANT_ABOVE * 5 / 2, 80);
            assertThat(steps).as("steps with a giant in seed %d", seed).isPositive();
            stepsWithGiants += steps;
        }
        assertThat(stepsWithGiants).isGreaterThan(SEEDS / 2);
    }

    @Test
    void halvesThatShareTheirRecord() {
        int stepsWithTwins = 0;
        for (int seed = 0; seed < SEEDS / 2; seed++) {
            ModelComparison comparison = start(seed, 8);
            boolean large = seed % 10 == 0;
            comparison.moveGiantLine(large ? Profile.GIANT_ABOVE / 4 : 1 + seed % 8);
            cutAndJoin(comparison, large ? Profile.GIANT_ABOVE * 2 : 100, 80);
            stepsWithTwins += comparison.seen.getOrDefault("TWINS", 0);
        }
        assertThat(stepsWithTwins).isGreaterThan(SEEDS * 2);
    }

    /** Builds a chain with short cuts and a hub, then keeps cutting and joining it at a few places. */
    private int cutAndJoin(ModelComparison comparison, int size, int steps) {
        comparison.setPolicy(
                new Policy(size - 10, Map.of("crm", size / 4 - 20), Set.of(), true).withEmails(false, true));
        List<List<String>> joints = new ArrayList<>();
        List<Event> build = new ArrayList<>();
        for (int i = 1; i < size; i++) {
            int other = i % 7 == 0 && i < size / 3 ? 0 : Math.max(0, i - 1 - random.nextInt(8) / 7);
            build.add(Event.link(1, spelt(i, 1), spelt(other, 1)));
            if (random.nextInt(size) < 12) {
                joints.add(build.getLast().identifiers());
            }
        }
        comparison.apply(build);
        joints.add(List.of(member(0), spelt(size / 2, 10)));
        joints.add(List.of(spelt(size / 4, 5), spelt(size * 3 / 4, 5), spelt(size - 1, 5)));
        int stepsWithGiants = 0;
        for (int step = 2; step < steps; step++) {
            long ts = step;
            comparison.apply(Stream.generate(() -> anyEventAt(joints, ts))
                    .limit(1 + random.nextInt(4))
                    .toList());
            comparison.apply(List.of(Event.link(ts, spelt(random.nextInt(size), 5))));
            if (expiries && random.nextInt(3) == 0) {
                List<String> named = random.ints(random.nextInt(16), 0, size)
                        .mapToObj(RulesAgainstModelTest::member)
                        .toList();
                comparison.apply(List.of(anyExpiry(
                        comparison,
                        Event.expire(random.nextInt(3) == 0 ? "crm" : "cookie", ts - random.nextInt(30), named))));
            }
            if (expiries && random.nextInt(10) == 0) {
                String named = joints.get(random.nextInt(joints.size())).getFirst();
                comparison.apply(List.of(
                        Event.erase("x" + ts, ts - 5, List.of(named), step < 50 || random.nextBoolean(), false)));
            }
            comparison.compareReads(spelt(random.nextInt(size), 5), spelt(random.nextInt(size), 5));
            stepsWithGiants += comparison.tenant.home.giants().size(Table.PROFILES) > 0 ? 1 : 0;
            if (random.nextInt(25) == 0) {
                comparison.restart();
            }
        }
        finish(comparison);
        return stepsWithGiants;
    }

    private Event anyEventAt(List<List<String>> joints, long ts) {
        List<Op> ops = List.of(
                Op.LINK, Op.LINK, Op.LINK, Op.LINK, Op.UNLINK, Op.UNLINK, Op.RELEASE, Op.RETRY, Op.UNBLOCK, Op.UNBLOCK);
        Op op = random.nextInt(20) == 0 ? Op.BLOCK : ops.get(random.nextInt(ops.size()));
        List<String> identifiers = IntStream.range(0, 1 + random.nextInt(6) / 5)
                .mapToObj(_ -> joints.get(random.nextInt(joints.size())))
                .flatMap(List::stream)
                .toList();
        return new Event(op, "e" + ts, ts - random.nextInt(40), identifiers);
    }

    private ModelComparison start(int seed, int collidingBits) {
        random = new Random(seed);
        // Without heap to spare, big profiles stay bytes after a restart.
        memory = seed % 4 == 2 ? new Memory(0) : new Memory();
        return new ModelComparison(
                seed % 3 == 1 ? Keys.colliding(seed, collidingBits) : new Keys(seed), memory, random);
    }

    private void finish(ModelComparison comparison) {
        comparison.compareState();
        comparison.close();
        assertThat(memory.usedBytes()).isZero();
    }

    private Event anyExpiry(ModelComparison comparison, Event expiry) {
        return random.nextInt(4) == 0 ? expiry : comparison.model.withHeldPartners(expiry);
    }

    private Policy anyPolicy() {
        return switch (random.nextInt(4)) {
            case 0 -> Policy.cappedAt(1 + random.nextInt(20));
            case 1 -> new Policy(12, Map.of("crm", 1, "cookie", 3, "login", 2), Set.of("crm", "email"), true);
            default -> TinyWorld.POLICY;
        };
    }

    private Event withAnyTime(Event event) {
        boolean odd = event.ts() == Event.NO_TS || random.nextInt(100) == 0;
        long ts = odd ? ODD_TIMES[random.nextInt(ODD_TIMES.length)] : event.ts();
        return new Event(event.op(), event.id(), ts, event.identifiers(), event.confirmed());
    }

    private static String member(int number) {
        return (number % 4 == 3 ? "crm:" : "cookie:") + number;
    }

    /** Some members of large profiles are emails that begin as hashes. */
    private String spelt(int number, int addressesInTen) {
        if (number % 4 != 2) {
            return member(number);
        }
        String address = "email:" + number + "@example.com";
        return random.nextInt(10) < addressesInTen ? address : Identifiers.hashed(address);
    }
}

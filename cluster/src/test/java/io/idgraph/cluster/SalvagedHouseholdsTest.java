package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static io.idgraph.cluster.api.IdentityService.LATEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Hold;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Households around blocks, which have the same events on two clusters. One of them is salvaged half way. */
class SalvagedHouseholdsTest extends SalvageFixture {
    private static final int HOUSEHOLDS = 60;
    private static final long HOUR = 3_600_000;
    private static final List<String> ANN = List.of("login:ann%d", "email:ann%d@x.org", "phone:+141555526%02d");
    private static final List<String> BOB = List.of("login:bob%d", "email:bob%d@x.org", "phone:+141555527%02d");
    private static final List<String> BROWSERS = List.of("device:%d", "device:%d", "cookie:%d");

    private record Graph(TestCluster cluster, TenantEntry tenant) {
        void send(List<Event> events) {
            if (!events.isEmpty()) {
                cluster.write("n1", tenant, events.toArray(Event[]::new));
            }
        }

        List<Event> rejoinOf(Event unblock) {
            HeldPage page = cluster.call(
                    "n1",
                    service -> service.read(
                            tenant, Query.held(unblock.identifiers().getFirst(), null, 100), LATEST));
            return page.held().stream()
                    .filter(hold -> page.lastBlock() != null && hold.isDueToBlock(page.lastBlock()))
                    .sorted(Comparator.comparing((Hold hold) -> !hold.wasLinked())
                            .thenComparing(hold -> hold.pair().a())
                            .thenComparing(hold -> hold.pair().b()))
                    .map(hold -> new Event(
                            Op.RETRY,
                            unblock.id(),
                            unblock.ts(),
                            List.of(hold.pair().a(), hold.pair().b())))
                    .toList();
        }

        Set<String> pairsTogether(int household) {
            String[] names = Stream.of(ANN, BOB, BROWSERS)
                    .flatMap(List::stream)
                    .distinct()
                    .map(name -> name.formatted(household))
                    .toArray(String[]::new);
            var profiles = cluster.resolve("n1", tenant, LATEST, names).profiles();
            Set<String> pairs = new TreeSet<>();
            for (int i = 0; i < names.length; i++) {
                for (int j = 0; j < i; j++) {
                    if (profiles.get(i) != null
                            && profiles.get(j) != null
                            && profiles.get(i).id().equals(profiles.get(j).id())) {
                        pairs.add(names[j] + " " + names[i]);
                    }
                }
            }
            return pairs;
        }
    }

    private final TestCluster otherCluster = new TestCluster(NodeSettings.defaults());
    private final Graph twin = new Graph(otherCluster, otherCluster.put("t", 1));
    private final String[] lastBlocked = new String[HOUSEHOLDS];
    /** After the simulated clock, by which a salvage dates its blocks. */
    private long now = 30_000 * 24 * HOUR;

    @Override
    void beforeTheLoss() {
        each(i -> link(1, "cookie:last" + i));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void thoseThatLostNothingGoOnJustAsWithoutIt(int seed) {
        var random = new Random(seed);
        live(new Graph(cluster, tenant), random, 8);
        goBackOver(false, () -> {});
        var salvaged = new Graph(cluster, salvage());

        live(salvaged, random, 5);

        IntStream.range(0, HOUSEHOLDS)
                .forEach(i -> assertThat(salvaged.pairsTogether(i)).isEqualTo(twin.pairsTogether(i)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void thoseWhoseLinksAreKeptJoinNobodyElseLater(int seed) {
        var random = new Random(seed);
        var original = new Graph(cluster, tenant);
        live(original, random, 1 + seed);
        goBackOver(false, () -> live(original, random, 5));
        var salvaged = new Graph(cluster, salvage());
        List<Integer> whole = IntStream.range(0, HOUSEHOLDS)
                .filter(i -> salvaged.pairsTogether(i).containsAll(twin.pairsTogether(i)))
                .boxed()
                .toList();

        live(salvaged, random, 5);

        assertThat(whole)
                .hasSizeGreaterThan(HOUSEHOLDS * 9 / 10)
                .allSatisfy(i -> assertThat(salvaged.pairsTogether(i)).isSubsetOf(twin.pairsTogether(i)));
    }

    /** Each round has an event for each household. Most unblocks come with a rejoin. */
    private void live(Graph graph, Random random, int rounds) {
        for (int round = 0; round < rounds; round++) {
            now += HOUR;
            List<Event> events = IntStream.range(0, HOUSEHOLDS)
                    .mapToObj(i -> next(random, i))
                    .toList();
            List<Event> rejoining = events.stream()
                    .filter(event -> event.op() == Op.UNBLOCK && random.nextInt(4) > 0)
                    .toList();
            for (Graph each : List.of(graph, twin)) {
                each.send(events);
                each.cluster.world.runFor(2_000);
                each.send(rejoining.stream()
                        .flatMap(unblock -> each.rejoinOf(unblock).stream())
                        .toList());
            }
        }
    }

    private Event next(Random random, int household) {
        List<String> person = random.nextInt(5) < 3 ? ANN : BOB;
        String own = pick(random, person).formatted(household);
        String browser = pick(random, BROWSERS).formatted(household);
        String id = "op" + now;
        return switch (random.nextInt(16)) {
            case 0, 1, 2 -> {
                lastBlocked[household] = ANN.get(random.nextInt(2)).formatted(household);
                yield operator(Op.BLOCK, id, now, lastBlocked[household]);
            }
            case 3, 4 -> operator(Op.UNBLOCK, id, now, Objects.requireNonNullElse(lastBlocked[household], own));
            case 5 -> operator(Op.UNLINK, id, now, own, browser);
            case 6 -> link(now, own, pick(random, BOB).formatted(household));
            case 7, 8, 9, 10 -> link(now, own, pick(random, person).formatted(household), browser);
            default -> link(now, own, browser);
        };
    }

    private static String pick(Random random, List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}

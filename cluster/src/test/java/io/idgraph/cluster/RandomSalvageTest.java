package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.ProfileView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Households whose few identifiers meet every kind of event, of which one shard loses the last. */
class RandomSalvageTest extends SalvageFixture {
    private static final int HOUSEHOLDS = 20;
    private static final long DAY = 86_400_000;

    private final List<Event> sent = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @Override
    void beforeTheLoss() {
        each(i -> link(1, "cookie:last" + i));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void joinsNobodyWhoWasApart(int seed) {
        var random = new Random(seed);
        List<String> all = IntStream.range(0, HOUSEHOLDS)
                .boxed()
                .flatMap(RandomSalvageTest::household)
                .toList();
        write(tenant, all.size(), i -> link(1, all.get(i)));
        write(tenant, 200, _ -> next(random));
        List<ProfileView> truth = new ArrayList<>();
        goBackOver(false, () -> {
            write(tenant, 300, _ -> next(random));
            cluster.world.runFor(10_000);
            truth.addAll(profilesOf(tenant, all));
        });

        List<ProfileView> salvaged = profilesOf(salvage(), all);

        for (int i = 0; i < all.size(); i++) {
            if (salvaged.get(i) != null) {
                assertThat(salvaged.get(i).members()).isSubsetOf(truth.get(i).members());
            }
        }
    }

    private Event next(Random random) {
        sent.add(sent.isEmpty() || random.nextInt(5) > 0 ? fresh(random) : sent.get(random.nextInt(sent.size())));
        return sent.getLast();
    }

    private Event fresh(Random random) {
        List<String> names =
                new ArrayList<>(household(random.nextInt(HOUSEHOLDS)).toList());
        Collections.shuffle(names, random);
        long ts = (20_000 + sent.size() / 100 + random.nextInt(3)) * DAY;
        String id = "op" + sent.size();
        Event link = link(ts, names.subList(0, 2 + random.nextInt(2)).toArray(String[]::new));
        return switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> operator(Op.UNLINK, id, ts, names.get(0), names.get(1));
            case 4 -> operator(Op.RELEASE, id, ts, names.get(0), names.get(1));
            case 5 -> operator(Op.RETRY, id, ts, names.get(0), names.get(1));
            case 6 -> operator(Op.BLOCK, id, ts, names.getFirst());
            case 7 -> operator(Op.UNBLOCK, id, ts, names.subList(0, 4).toArray(String[]::new));
            case 8, 9 -> new Event(Op.LINK, null, ts, link.identifiers(), Flags.CONFIRMED);
            default -> link;
        };
    }

    private static Stream<String> household(int number) {
        return Stream.of("login:a%d", "login:b%d", "email:a%d@x.org", "email:b%d@x.org", "device:%d", "cookie:%d")
                .map(name -> name.formatted(number));
    }
}

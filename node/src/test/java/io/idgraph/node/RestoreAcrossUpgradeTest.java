package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only snapshot is of the fifth edition, and the log after it passes a finalization under load. */
@Tag("long")
class RestoreAcrossUpgradeTest {
    private static final List<String> FORMS =
            List.of("login:%d", "email:e%d@shop.org", "phone:+141550%05d", "device:%d", "cookie:a%d", "cookie:b%d");
    private static final List<Op> OPERATIONS =
            List.of(Op.UNLINK, Op.UNLINK, Op.RELEASE, Op.RETRY, Op.BLOCK, Op.UNBLOCK, Op.ERASE, Op.UNSUPPRESS);
    private static final long DAY = Duration.ofDays(1).toMillis();

    private final List<Event> sent = new ArrayList<>();
    private Levels release = new Levels(Levels.SECOND, Levels.SECOND);
    private TestCluster cluster;
    private Random random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aCopyEqualsItsSource(long seed) {
        random = new Random(seed);
        cluster = new TestCluster(seed, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> release);
        var source = new RestoreFixture(cluster);
        TenantEntry shop = cluster.put("shop", seed % 2 == 0 ? 1 : 3);
        load(shop, () -> {});
        source.archive();
        load(shop, () -> {});
        release = Levels.OF_THIS_RELEASE;
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(5_000);
        load(shop, () -> {
            var _ = cluster.administration("n0").finalizeUpgrade();
        });
        load(shop, () -> {});
        cluster.world.runFor(30_000);
        assertThat(source.describe(shop).policy().edition()).isEqualTo(Edition.CURRENT);

        for (RestoreFixture target : List.of(source.elsewhere(), source)) {
            for (int partitions : List.of(1, 3)) {
                TenantEntry copy = target.restore(RestoreFixture.one("shop", "copy" + partitions, partitions));
                target.cluster.world.runFor(10_000);

                assertThat(target.export(copy)).containsExactlyInAnyOrderElementsOf(source.export(shop));
                assertThat(target.describe(copy).counts())
                        .isEqualTo(source.describe(shop).counts());
            }
        }
    }

    private void load(TenantEntry tenant, Runnable halfway) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            calls.add(cluster.service("n" + i % 3)
                    .write(
                            tenant,
                            "",
                            EventBatch.of(
                                    Stream.generate(this::nextEvent).limit(8).toList())));
            if (i == 50) {
                halfway.run();
            }
            cluster.world.runFor(random.nextInt(30));
        }
        calls.forEach(call -> cluster.world.await(call, TestCluster.CALL_MILLIS));
    }

    private Event nextEvent() {
        if (!sent.isEmpty() && random.nextInt(10) == 0) {
            return sent.get(random.nextInt(sent.size()));
        }
        Op op = random.nextInt(5) == 0 ? OPERATIONS.get(random.nextInt(OPERATIONS.size())) : Op.LINK;
        int person = random.nextInt(200);
        String[] named = Stream.generate(
                        () -> FORMS.get(random.nextInt(FORMS.size())).formatted(person + random.nextInt(2)))
                .distinct()
                .limit(op == Op.ERASE || op == Op.BLOCK ? 1 : random.nextInt(2, 4))
                .toArray(String[]::new);
        long ts = cluster.world.machine("n0").wallMillis() - (random.nextInt(4) == 0 ? random.nextLong(9 * DAY) : 0);
        int half = random.nextInt();
        int flags = half
                & random.nextInt()
                & switch (op) {
                    case LINK -> Flags.CONFIRMED | Flags.UNSURE;
                    case ERASE -> Flags.ONLY_NAMED | Flags.SUPPRESS;
                    default -> Flags.NONE;
                };
        sent.add(new Event(
                op, "e" + sent.size(), (flags & Flags.UNSURE) == 0 ? ts : ts + 10 * DAY, identifiers(named), flags));
        return sent.getLast();
    }
}

package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.history;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.Mutator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A tenant moves and nodes fail while it is archived, and again while it is restored. The copy must be its source at some moment. */
@Tag("long")
class RestoreUnderFaultsTest {
    private static final int NODES = 5;

    static IntStream seeds() {
        return IntStream.range(0, 20 * Mutator.EFFORT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCopyIsItsSourceAtTheChosenPosition(int seed) {
        var random = new Random(seed);
        var source = new RestoreFixture(new TestCluster(TestCluster.TINY, 4L << 30, NODES));
        TenantEntry shop = source.tenant("shop", 1);
        source.archive();
        source.store().setDelayMillisMax(random.nextInt(500));
        NavigableMap<Long, Set<ProfileView>> moments = new TreeMap<>();
        for (int round = 0; round < 8; round++) {
            source.cluster.write("n0", shop, history(50 * round, 50 * round + 50));
            moments.put(source.describe(shop).position(), source.export(shop));
            List<Integer> shards = new ArrayList<>(List.of(1, 2, 3, 4));
            Collections.shuffle(shards, random);
            source.cluster.wish(shop, 1 + random.nextInt(4), shards.subList(0, 1 + random.nextInt(4)));
            CompletableFuture<JobProgress> snapshot = source.beginSnapshots();
            injure(source.cluster, random);
            source.cluster.world.await(snapshot.handle((_, _) -> 0), 600_000);
            source.cluster.world.runFor(15_000);
        }

        RestoreFixture target = source.elsewhere(new TestCluster(TestCluster.TINY, 4L << 30, NODES));
        target.store().setDelayMillisMax(random.nextInt(500));
        long position = List.copyOf(moments.keySet()).get(random.nextInt(moments.size()));
        String id =
                target.begin("n0", RestoreRequest.ofOne(RestoreFixture.URL, "shop", position, null, random.nextInt(6)));
        while (!target.cluster
                .call("n0", service -> service.restoreProgress(id, 0))
                .done()) {
            injure(target.cluster, random);
        }

        RestoreProgress ended = target.await("n0", id);
        assertThat(ended.error()).isNull();
        assertThat(ended.results())
                .singleElement()
                .extracting(RestoreProgress.Result::error)
                .isNull();
        TenantEntry copy = target.find("shop");
        assertThat(target.export(copy)).isEqualTo(moments.get(position));
        target.cluster.world.runFor(60_000);
        assertThat(target.tenantsInMemory()).containsExactly(copy.id());
    }

    /** One fault that is over on return. The first node is spared, since it is the caller's. */
    private static void injure(TestCluster cluster, Random random) {
        cluster.world.runFor(random.nextInt(1_500));
        Machine victim = cluster.world.machine("n" + (1 + random.nextInt(NODES - 1)));
        int fault = random.nextInt(4);
        switch (fault) {
            case 0 -> victim.kill();
            case 1 -> victim.losePower();
            case 2 -> victim.pause();
            default -> cluster.world.network().isolate(List.of(victim.name()));
        }
        cluster.world.runFor(random.nextInt(4_000));
        if (victim.isPaused()) {
            victim.resume();
        }
        cluster.world.network().heal();
        cluster.startStopped();
    }
}

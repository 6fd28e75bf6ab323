package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.NetworkConditions;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spread tenant with small epochs, and a round trip of 10 ms between its nodes. Times are simulated. */
class OverlappingDeliveriesTest {
    private static final NetworkConditions FAR = new NetworkConditions(5_000, 5_000, 0, 0, 0, 0);
    private static final int EVENTS_PER_EPOCH = 12;
    private static final int EPOCHS = 40;

    private final Map<Method, Integer> sent = new EnumMap<>(Method.class);
    private TestCluster cluster;
    private TenantEntry tenant;
    private String leader;
    private int events;

    @Test
    void epochsFollowEachOtherFasterThanAtLevel2WhichSendsNothingEarly() {
        start(Levels.SECOND, _ -> true);
        long atLevel2 = writeEpochs();
        assertThat(sent).doesNotContainKey(Method.DELIVER_EARLY_WRITE_SET);

        start(Levels.THIRD, _ -> true);

        assertThat(writeEpochs()).isLessThan(atLevel2 * 3 / 4);
        assertAllAreFound();
    }

    /** Its sender gives up on it only after seconds, so those behind it are refused and sent again. */
    @Test
    void aLostWriteSetKeepsThoseBehindItOutWithoutACensus() {
        start(Levels.THIRD, method -> method != Method.DELIVER_EARLY_WRITE_SET || sent.get(method) != 10);

        writeEpochs();

        assertThat(sent.get(Method.DELIVER_EARLY_WRITE_SET)).isGreaterThan(10);
        assertAllAreFound();
    }

    @Test
    void writeSetsThatOvertakeEachOtherWaitOnlyForThat() {
        start(Levels.THIRD, _ -> true);
        cluster.world.network().setConditions(new NetworkConditions(5_000, 5_000, 0, 0, 0.2, 60));

        writeEpochs();

        assertThat(sent.get(Method.DELIVER_EARLY_WRITE_SET)).isGreaterThan(4 * sent.get(Method.DELIVER_WRITE_SET));
        assertAllAreFound();
    }

    /** An epoch of one cookie leaves most slices out, so later ones arrive everywhere while it is missing. */
    @ParameterizedTest
    @ValueSource(ints = {3, 6, 9, 12})
    void aLostWriteSetIsStillOwedAfterLaterEpochsHaveArrived(int lost) {
        start(Levels.THIRD, method -> method != Method.DELIVER_EARLY_WRITE_SET || sent.get(method) != lost);
        List<String> saved = new ArrayList<>();
        for (int i = 0; i < EPOCHS; i++) {
            String cookie = "cookie:browser" + i;
            Futures.onSuccess(
                    cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(1, cookie)))),
                    _ -> saved.add(cookie));
            cluster.world.runFor(15);
        }
        cluster.world.runFor(1_500);
        assertThat(sent.get(Method.DELIVER_EARLY_WRITE_SET)).isGreaterThan(lost);

        cluster.world.machine(leader).kill();
        cluster.startStopped();

        assertThat(cluster.resolve(leader, tenant, IdentityService.LATEST, saved.toArray(String[]::new))
                        .profiles())
                .doesNotContainNull();
        assertThat(sent).doesNotContainKey(Method.REPORT_FOR_CENSUS);
    }

    private void start(int level, Predicate<Method> arrives) {
        var shards = ShardSettings.defaults();
        var settings = new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                new ShardSettings(
                        shards.eventsKept(),
                        shards.coldHours(),
                        shards.workPerTurn(),
                        EVENTS_PER_EPOCH,
                        shards.chunkBytes(),
                        shards.heapBytesMax(),
                        shards.localQuestionBytes(),
                        0,
                        shards.lowGiantLine(),
                        shards.copiedProfileSizeMax()),
                GroupCommit.Settings.DEFAULT);
        cluster = new TestCluster(1, settings, _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, level));
        tenant = cluster.put("t", 4);
        leader = cluster.lastingLeaderOfHome(tenant);
        sent.clear();
        events = 0;
        cluster.world.network().setConditions(FAR);
        cluster.world.network().setFilter(message -> {
            var call = new SentCall(message);
            return List.of(Method.DELIVER_WRITE_SET, Method.DELIVER_EARLY_WRITE_SET, Method.REPORT_FOR_CENSUS).stream()
                    .filter(call::isRequestFor)
                    .allMatch(method -> {
                        sent.merge(method, 1, Integer::sum);
                        return arrives.test(method);
                    });
        });
    }

    /** Returns how long they took. */
    private long writeEpochs() {
        long began = cluster.world.millis();
        List<CompletableFuture<?>> saved = new ArrayList<>();
        for (int epoch = 0; epoch < EPOCHS; epoch++) {
            var batch = EventBatch.of(IntStream.range(events, events + EVENTS_PER_EPOCH)
                    .mapToObj(i -> link(1, "login:person" + i % 50, "cookie:browser" + i))
                    .toList());
            events += EVENTS_PER_EPOCH;
            saved.add(cluster.service(leader).write(tenant, "", batch));
            cluster.world.runUntil(saved.get(Math.max(0, epoch - 8))::isDone, TestCluster.CALL_MILLIS);
        }
        cluster.world.await(Futures.all(saved), TestCluster.CALL_MILLIS);
        return cluster.world.millis() - began;
    }

    private void assertAllAreFound() {
        String[] cookies =
                IntStream.range(0, events).mapToObj(i -> "cookie:browser" + i).toArray(String[]::new);
        assertThat(cluster.resolve(leader, tenant, 0, cookies).profiles())
                .hasSize(events)
                .doesNotContainNull();
        assertThat(sent).doesNotContainKey(Method.REPORT_FOR_CENSUS);
    }
}

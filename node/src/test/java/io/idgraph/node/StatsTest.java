package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.TenantStats;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator checks stats against the model under faults. These tenants are large enough for a count of many steps. */
class StatsTest {
    private static final int PEOPLE = 6_000;
    private static final int GIANT = 1_100;

    private static final NodeSettings SHORT_STEPS = new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            new ShardSettings(1_000_000, 24, 1, 30_000, 2 << 20, Long.MAX_VALUE, 16 << 10, 400 << 10, 64, 64),
            GroupCommit.Settings.DEFAULT);

    private final TestCluster cluster = new TestCluster(SHORT_STEPS);

    @Test
    void theLastReleaseIsSentNoCallThatItDoesNotKnow() {
        var mixed = new TestCluster(
                1, SHORT_STEPS, _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, Levels.SECOND));
        TenantEntry tenant = mixed.put("t", 1);

        assertThatThrownBy(() -> mixed.call("n0", service -> service.stats(tenant, LATEST)))
                .hasMessageContaining("upgrade finalize");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void writesDuringACountAreSavedAtOnceAndLeftOutOfIt(int partitions) {
        TenantEntry tenant = populated(partitions);
        long position = cluster.call("n0", service -> service.describe(tenant)).position();

        CompletableFuture<TenantStats> counted = ask("n1", tenant, LATEST);
        cluster.world.runFor(20);
        List<Event> changes = new ArrayList<>();
        for (int i = 0; i < PEOPLE; i += 300) {
            changes.add(link(2, "login:" + i, "device:new" + i));
            changes.add(link(2, "login:new" + i, "cookie:" + i));
            changes.add(operator(Op.UNLINK, "u" + i, 3, "login:" + (i + 1), "cookie:" + (i + 1)));
            changes.add(operator(Op.UNLINK, "h" + i, 3, "login:second" + i, "cookie:" + i));
        }
        changes.addFirst(link(2, "device:hub", "cookie:more"));
        cluster.write("n0", tenant, changes.toArray(Event[]::new));

        assertThat(counted).isNotDone();
        TenantStats stats = await(counted);
        assertThat(stats.asOf()).isEqualTo(position);
        assertThat(stats.counts().identifiersByType())
                .isEqualTo(Map.of("login", PEOPLE + 60L, "cookie", (long) PEOPLE + GIANT, "device", 1L));
        assertThat(stats.counts().profilesBySize()).isEqualTo(Map.of(1, 60L, 2, (long) PEOPLE, 1024, 1L));
        assertThat(stats.counts().heldByReason()).isEqualTo(Map.of(HoldReason.TYPE_LIMIT, 60L));
        assertAddsUp(tenant, await(ask("n2", tenant, LATEST)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void manyCallsTakeNoLongerThanTwoCounts(int partitions) {
        TenantEntry tenant = populated(partitions);
        long began = cluster.world.nanos();
        await(ask("n0", tenant, LATEST));
        long oneCount = cluster.world.nanos() - began;

        List<CompletableFuture<TenantStats>> calls = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            long saved = cluster.write("n0", tenant, link(2, "login:" + i, "device:" + i))
                    .position(0);
            for (int j = 0; j < 30; j++) {
                calls.add(ask("n" + j % 3, tenant, LATEST)
                        .whenComplete((stats, _) -> assertThat(stats.asOf()).isGreaterThanOrEqualTo(saved)));
            }
        }
        began = cluster.world.nanos();
        calls.forEach(this::await);

        assertThat(cluster.world.nanos() - began).isLessThan(oneCount * 5 / 2);
    }

    @Test
    void aCountThatOutlastsItsCallIsThereForTheNextWhileWritesGoOn() {
        TenantEntry tenant = populated(1);
        long position = cluster.call("n0", service -> service.describe(tenant)).position();

        assertThat(cluster.failureOf("n1", service -> service.within(() -> 500).stats(tenant, LATEST)))
                .isEqualTo(Failure.OVERLOADED);
        cluster.write("n0", tenant, link(2, "login:late", "cookie:late"));
        cluster.world.runFor(10_000);

        assertThat(await(ask("n2", tenant, position)).asOf()).isEqualTo(position);
        assertThat(cluster.failureOf("n2", service -> service.stats(tenant, position + 2)))
                .isEqualTo(Failure.POSITION_AHEAD);
    }

    @Test
    void aLaterCallerGetsNoCountThatIsTenSecondsBehind() {
        TenantEntry tenant = populated(1);
        await(ask("n0", tenant, 0));
        long saved = cluster.write("n0", tenant, link(2, "login:late", "cookie:late"))
                .position(0);
        cluster.world.runFor(10_000);

        assertThat(await(ask("n1", tenant, 0)).asOf()).isEqualTo(saved);
    }

    @Test
    void aCountOutlivesTheMoveOfItsTenant() {
        TenantEntry tenant = populated(2);
        TenantEntry other = cluster.put("other", 4);
        List<Integer> shards =
                cluster.call("n0", service -> service.describe(other)).shards();

        cluster.wish(tenant, shards.getLast(), shards);
        for (int i = 0; i < 30; i++) {
            TenantStats stats = await(ask("n" + i % 3, tenant, LATEST));
            assertAddsUp(tenant, stats);
            cluster.write("n0", tenant, link(2, "login:" + i, "device:" + i));
        }
    }

    @Test
    void typesBeyondAThousandAreSummedAlikeOnEverySlice() {
        TenantEntry tenant = cluster.put("t", 4);
        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 1_500)
                        .mapToObj(i -> link(1, "login:" + i, "t" + (1_000 + i % 1_200) + ":" + i))
                        .toArray(Event[]::new));

        assertThat(await(ask("n0", tenant, LATEST)).counts().identifiersByType())
                .hasSize(Stats.OWN_TYPES_MAX + 2)
                .containsAllEntriesOf(Map.of("login", 1_500L, "t1000", 2L, "t1999", 1L, "*", 200L));
    }

    private TenantEntry populated(int partitions) {
        TenantEntry tenant = cluster.put("t", partitions);
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(2000, null, null, false, null, null)));
        List<Event> events = new ArrayList<>();
        IntStream.range(0, PEOPLE).forEach(i -> events.add(link(1, "login:" + i, "cookie:" + i)));
        IntStream.range(0, 60).forEach(i -> events.add(link(1, "login:second" + 100 * i, "cookie:" + 100 * i)));
        IntStream.range(0, GIANT).forEach(i -> events.add(link(1, "device:hub", "cookie:g" + i)));
        for (int from = 0; from < events.size(); from += 500) {
            cluster.write(
                    "n0",
                    tenant,
                    events.subList(from, Math.min(events.size(), from + 500)).toArray(Event[]::new));
        }
        cluster.world.runFor(10_000);
        return tenant;
    }

    private void assertAddsUp(TenantEntry tenant, TenantStats stats) {
        var info = cluster.call("n0", service -> service.describe(tenant));
        assertThat(stats.asOf()).isEqualTo(info.position());
        assertThat(sum(stats.counts().identifiersByType()))
                .isEqualTo(info.counts().identifiers());
        assertThat(sum(stats.counts().profilesBySize())).isEqualTo(info.counts().profiles());
        assertThat(sum(stats.counts().heldByReason())).isEqualTo(info.counts().held());
    }

    private static long sum(Map<?, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private CompletableFuture<TenantStats> ask(String node, TenantEntry tenant, long atLeast) {
        return cluster.service(node).stats(tenant, atLeast);
    }

    private TenantStats await(CompletableFuture<TenantStats> call) {
        return cluster.call("n0", _ -> call);
    }
}

package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How often spread tenants have epochs under collectors' writes, and whom their drafts ask. Times are simulated. */
class EpochMessagesTest {
    private static final int MILLIS_PER_REQUEST = 4;
    private static final int MILLIS_COUNTED = 4_800;
    private static final int TICKS_COUNTED = MILLIS_COUNTED / 96;

    private final List<Message> sent = new ArrayList<>();
    private final List<Long> waits = new ArrayList<>();
    private TestCluster cluster;
    private int nodes;
    private int requests;

    @Test
    void writeSetsShareTheEntriesOfCollectors() {
        start(12, 1);
        List<TenantEntry> tenants = new ArrayList<>(put("whole", 24, 1));
        collect(tenants);
        long withoutEpochs = count(message -> message.lane() == Network.Lane.REPLICATION);
        tenants.addAll(put("spread", 2, 12));

        collect(tenants);

        assertThat(count(message -> message.lane() == Network.Lane.REPLICATION)).isLessThan(withoutEpochs * 7 / 4);
        assertThat(waits).allMatch(wait -> wait < 200);
    }

    /** A tenant with plenty has an epoch half way between the ticks. */
    @Test
    void aWriteSetWaitsForNoTickOnceALookupNeedsIt() {
        start(3, 1);
        List<TenantEntry> tenants = put("spread", 1, 3);
        TenantEntry tenant = tenants.getFirst();
        var plenty = EventBatch.of(Collections.nCopies(1_000, link(1, "cookie:Visitor-" + "Ab1".repeat(40))));
        List<Long> lookupWaits = new ArrayList<>();
        for (int i = 0; i < 24; i++) {
            sendFor(280, tenants);
            IdentityService gateway = cluster.service("n" + i % nodes);
            String cookie = "cookie:fresh" + i;
            Futures.detach(gateway.write(tenant, "", plenty));
            var saved = gateway.write(tenant, "", EventBatch.of(List.of(link(1, cookie))));
            Futures.onSuccess(saved, _ -> {
                long began = cluster.world.millis();
                Futures.onSuccess(
                        gateway.read(
                                tenant, Query.resolve(TestCluster.identifiers(cookie), false), IdentityService.LATEST),
                        _ -> lookupWaits.add(cluster.world.millis() - began));
            });
        }
        sendFor(500, tenants);

        assertThat(lookupWaits).hasSize(24).allMatch(wait -> wait < 45);
    }

    @Test
    void aSliceIsFirstAskedOnTheSameMachineIfItIsThere() {
        start(3, 2);

        collect(put("spread", 8, 4));

        Set<ByteBuffer> askedNear = new HashSet<>();
        Set<String> nearRoutes = new HashSet<>();
        for (Message question :
                sent.stream().filter(EpochMessagesTest::isQuestion).toList()) {
            var body = ByteBuffer.wrap(new SentCall(question).body().toBytes());
            String route = question.from() + " about "
                    + Address.read(new ByteReader(body.array())).shard();
            if (LoopIds.shareNode(question.from(), question.to())) {
                askedNear.add(body);
                nearRoutes.add(route);
            } else if (nearRoutes.contains(route)) { // On the others the asking loop itself has the replica.
                assertThat(askedNear).contains(body);
            }
        }
        assertThat((long) askedNear.size()).isGreaterThan(count(EpochMessagesTest::isQuestion) * 2 / 3);
    }

    @Test
    @ExpectedToFail(value = "a spare that is behind turns questions down", withExceptions = AssertionError.class)
    void andThenNowhereElse() {
        start(3, 2);

        collect(put("spread", 8, 4));

        assertThat(count(message -> isQuestion(message) && !LoopIds.shareNode(message.from(), message.to())))
                .isZero();
    }

    @Test
    void aTenantHasOneEpochForEachTickOfTheCollectors() {
        start(3, 1);
        List<TenantEntry> tenants = put("spread", 1, 2);

        collect(tenants);

        assertThat(count(message -> new SentCall(message).isRequestFor(Method.DELIVER_WRITE_SET_AT_TICK)))
                .isBetween(TICKS_COUNTED - 2L, TICKS_COUNTED + 2L);
    }

    @Test
    void aReplicaThatLeavesQuestionsUnansweredDelaysNoWriteForLong() {
        start(6, 1);
        List<TenantEntry> tenants = put("spread", 1, 4);
        collect(tenants);
        String silent = sent.stream()
                .filter(EpochMessagesTest::isQuestion)
                .findFirst()
                .orElseThrow()
                .to();
        Predicate<Message> isLost =
                message -> isQuestion(message) && message.to().equals(silent);
        cluster.world.network().setFilter(message -> sent.add(message) && !isLost.test(message));

        collect(tenants);

        assertThat(count(isLost)).isBetween(1L, 8L);
        assertThat(waits).allMatch(wait -> wait < 200);
    }

    /** No epoch counts a whole tenant's events, so the followers would pass for up to date. */
    @Test
    void theFirstRangeOfAWholeTenantIsCopiedFromItsLeader() {
        start(3, 1, new ShardSettings(1_000_000, 24, 5, 12, 400, Long.MAX_VALUE, 0, 0, 1, 3));
        TenantEntry tenant = cluster.put("t", 1);
        String leader = cluster.lastingLeaderOfHome(tenant);
        String[] cookies =
                IntStream.range(0, 40).mapToObj(i -> "cookie:browser" + i).toArray(String[]::new);
        String behind = leader.equals("n0") ? "n1" : "n0";
        cluster.starve(behind, group -> group == tenant.home());
        Stream.of(cookies).forEach(cookie -> cluster.write(leader, tenant, link(1, cookie)));

        cluster.wish(tenant, tenant.home(), List.of(tenant.home(), tenant.home() % 3 + 1));
        cluster.world.runFor(5_000);

        assertThat(cluster.call(leader, service -> service.describe(tenant)).shards())
                .hasSize(2);
        assertThat(cluster.resolve(leader, tenant, IdentityService.LATEST, cookies)
                        .profiles())
                .doesNotContainNull();
    }

    private void start(int nodeCount, int loops) {
        start(nodeCount, loops, ShardSettings.defaults());
    }

    private void start(int nodeCount, int loops, ShardSettings shards) {
        var settings = new NodeSettings(
                ReplicationSettings.defaults(), ControlSettings.defaults(), shards, new GroupCommit.Settings(10, 2));
        nodes = nodeCount;
        cluster = new TestCluster(settings, 4L << 30, nodeCount, _ -> loops);
        cluster.world.runFor(20_000);
        cluster.world.network().setConditions(new NetworkConditions(100, 1_500, 0, 0, 0, 0));
        cluster.world.network().setFilter(sent::add);
    }

    private List<TenantEntry> put(String prefix, int count, int partitions) {
        List<TenantEntry> tenants = IntStream.range(0, count)
                .mapToObj(i -> cluster.put(prefix + i, partitions))
                .toList();
        cluster.world.runFor(20_000);
        return tenants;
    }

    /** Only the messages and waits of its steady part are kept. */
    private void collect(List<TenantEntry> tenants) {
        sendFor(1_000, tenants);
        sent.clear();
        waits.clear();
        sendFor(MILLIS_COUNTED, tenants);
        assertThat(waits).hasSizeGreaterThan(MILLIS_COUNTED / MILLIS_PER_REQUEST * 9 / 10);
    }

    private void sendFor(int millis, List<TenantEntry> tenants) {
        Map<Integer, List<TenantEntry>> byShard =
                tenants.stream().collect(Collectors.groupingBy(ShardWrite::shardOf, TreeMap::new, Collectors.toList()));
        for (int left = millis; left > 0; left -= MILLIS_PER_REQUEST, requests++) {
            var batch = EventBatch.of(List.of(link(1, "login:person" + requests % 100, "cookie:browser" + requests)));
            long began = cluster.world.millis();
            byShard.forEach((shard, some) -> {
                var write = new ShardWrite(shard, some.size(), some.size() * batch.byteSize());
                some.forEach(tenant -> write.add(tenant, "", batch));
                cluster.service("n" + requests % nodes).writeTogether(write, 2_000);
                var _ = write.done().thenRun(() -> waits.add(cluster.world.millis() - began));
            });
            cluster.world.runFor(MILLIS_PER_REQUEST);
        }
    }

    private long count(Predicate<Message> such) {
        return sent.stream().filter(such).count();
    }

    private static boolean isQuestion(Message message) {
        return new SentCall(message).isRequestFor(Method.PLAN_EPOCH);
    }
}

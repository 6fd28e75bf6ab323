package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes, exports and refusals, as a consumer meets them. */
class FeedsTest {
    @Test
    void aMirrorThatHasEveryChangeOutlastsTheirExpiry() {
        var cluster = new TestCluster(NodeSettings.defaults().withEventsKept(100));
        TenantEntry quiet = cluster.put("quiet", 1);
        TenantEntry neighbour = neighbourOf(cluster, quiet);
        String[] overItsShare = IntStream.range(0, 8)
                .mapToObj(i -> "cookie:" + "long-".repeat(90) + i)
                .toArray(String[]::new);
        long lastChange = cluster.write("n0", quiet, link(1, overItsShare), link(2, overItsShare))
                .position(0);

        for (int i = 0; i < 4; i++) {
            cluster.write("n0", neighbour, people(i * 1000, 1000));
        }

        assertThat(cluster.failureOf("n0", service -> service.changes(quiet, 0, 10)))
                .isEqualTo(Failure.GONE);
        var later = cluster.call("n0", service -> service.changes(quiet, lastChange, 10));
        assertThat(later).isEmpty();
    }

    @Test
    void aRequestThatIsLargerThanItsTenantsShareKeepsItsNewestEventsAndChanges() {
        var cluster = new TestCluster(NodeSettings.defaults().withEventsKept(400));
        TenantEntry quiet = cluster.put("quiet", 1);
        TenantEntry neighbour = neighbourOf(cluster, quiet);
        long last = cluster.write("n0", quiet, people(0, 300)).position(299);
        var events = List.copyOf(cluster.log("n0", quiet, last - 10, 100));
        var changes = List.copyOf(cluster.call("n0", service -> service.changes(quiet, last - 3, 100)));

        for (int i = 0; i < 4; i++) {
            cluster.write("n0", neighbour, people(i * 1000, 1000));
        }

        assertThat(cluster.log("n0", quiet, last - 10, 100)).hasSize(10).isEqualTo(events);
        var changesKept = cluster.call("n0", service -> service.changes(quiet, last - 3, 100));
        assertThat(changesKept).hasSize(3).isEqualTo(changes);
        for (long position = last - 300; position < last; position++) {
            long after = position;
            if (cluster.failureOf("n0", service -> service.log(quiet, after, 1)) != Failure.GONE) {
                assertThat(after).isGreaterThanOrEqualTo(last - 100);
                assertThat(cluster.log("n0", quiet, after, 1).getFirst().position())
                        .isEqualTo(after + 1);
            }
            if (cluster.failureOf("n0", service -> service.changes(quiet, after, 1)) != Failure.GONE) {
                var page = cluster.call("n0", service -> service.changes(quiet, after, 1));
                assertThat(page.getFirst().position()).isEqualTo(after + 1);
            }
        }
    }

    @Test
    void smallChangesAreKeptHoweverManyOneTurnMakes() {
        var usual = ShardSettings.defaults();
        var longTurns = new ShardSettings(
                usual.eventsKept(), 0, Integer.MAX_VALUE, 1, usual.chunkBytes(), Long.MAX_VALUE, 0, 0, 64, 64);
        var cluster = new TestCluster(new NodeSettings(
                ReplicationSettings.defaults(), ControlSettings.defaults(), longTurns, GroupCommit.Settings.DEFAULT));
        TenantEntry tenant = cluster.put("t", 1);
        Event[] halves = IntStream.range(0, 800)
                .mapToObj(i -> link(1, "device:" + i % 2, cookie(i)))
                .toArray(Event[]::new);
        long before = cluster.write("n0", tenant, halves).position(halves.length - 1);

        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 100)
                        .mapToObj(i -> i % 2 == 0
                                ? link(2 + i, "device:0", "device:1")
                                : operator(Op.UNLINK, "u" + i, 2 + i, "device:0", "device:1"))
                        .toArray(Event[]::new));

        assertThat(cluster.call("n0", service -> service.changes(tenant, before, 1))
                        .getFirst()
                        .position())
                .isEqualTo(before + 1);
    }

    @Test
    @ExpectedToFail(value = "a change is kept and read whole", withExceptions = AssertionError.class)
    void soIsOneOfOver16Mebibytes() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(50_000, null, null, null, null, null)));
        for (int from = 0; from < 36_000; from += 1_000) {
            cluster.write(
                    "n0",
                    tenant,
                    IntStream.range(from, from + 1_000)
                            .mapToObj(i -> link(1, "login:ada", "cookie:" + i + "é".repeat(250)))
                            .toArray(Event[]::new));
        }

        long erasure = cluster.write("n0", tenant, operator(Op.ERASE, "e", 2, "login:ada"))
                .position(0);

        assertThat(cluster.failureOf("n0", service -> service.changes(tenant, erasure - 1, 1)))
                .isNull();
    }

    @Test
    void theWidestTenantCanBeExported() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 64);
        cluster.world.runFor(20_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .hasSize(64);
        cluster.write("n0", tenant, people(0, 100));

        assertThat(profilesIn(cluster, cluster.call("n0", service -> service.export(tenant))))
                .isEqualTo(100);
    }

    @Test
    void aSlowExportKeepsItsPlaceAndOneOfADeadNodeDoesNot() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write("n0", tenant, people(0, 100));
        String leader = cluster.lastingLeaderOfHome(tenant);
        String other = leader.equals("n0") ? "n1" : "n0";
        IdentityService.Export slow = cluster.call(leader, service -> service.export(tenant));
        for (int i = 0; i < 7; i++) {
            cluster.call(other, service -> service.export(tenant));
        }
        cluster.world.runFor(15_000);

        assertThat(cluster.failureOf(leader, service -> service.export(tenant))).isEqualTo(Failure.OVERLOADED);
        cluster.world.machine(other).kill();
        cluster.world.runFor(15_000);
        cluster.call(leader, service -> service.export(tenant)).close();

        assertThat(cluster.node(leader).holdsExports()).isTrue();
        assertThat(profilesIn(cluster, slow)).isEqualTo(100);
        cluster.world.runFor(100);
        assertThat(cluster.node(leader).holdsExports()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "an export's old profiles are in one node's memory only",
            withExceptions = CompletionException.class)
    void anExportOutlastsTheNodeThatItBeganOn() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write("n0", tenant, people(0, 100));
        String leader = cluster.leaderOfHome(tenant);
        IdentityService.Export export =
                cluster.call(leader.equals("n0") ? "n1" : "n0", service -> service.export(tenant));

        cluster.node(leader).leave();
        cluster.world.runFor(30_000);
        cluster.world.machine(leader).kill();

        assertThat(profilesIn(cluster, export)).isEqualTo(100);
    }

    @Test
    void aNodeThatOnlyPassesAnExportOnWouldBreakItByStopping() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write("n0", tenant, people(0, 100));
        String gateway = cluster.lastingLeaderOfHome(tenant).equals("n0") ? "n1" : "n0";
        IdentityService.Export read = cluster.call(gateway, service -> service.export(tenant));
        IdentityService.Export dropped = cluster.call(gateway, service -> service.export(tenant));

        dropped.close();
        assertThat(cluster.node(gateway).holdsExports()).isTrue();
        assertThat(profilesIn(cluster, read)).isEqualTo(100);
        assertThat(cluster.node(gateway).holdsExports()).isFalse();
    }

    @Test
    void anExportGoesRoundABrokenLink() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write("n0", tenant, people(0, 100));
        String leader = cluster.leaderOfHome(tenant);
        String gateway = leader.equals("n0") ? "n1" : "n0";
        IdentityService.Export export = cluster.call(gateway, service -> service.export(tenant));

        cluster.world.network().cut(gateway, leader);

        assertThat(profilesIn(cluster, export)).isEqualTo(100);
    }

    @Test
    void aSliceThatHasGoneOnWithoutEpochsIsNotPinnedForAnOlderPosition() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        long position = cluster.write("n0", tenant, people(0, 2)).position(1);
        cluster.world.runFor(1000);

        ByteWriter late = new Address(tenant.home(), tenant.id())
                .request()
                .varint(0)
                .varint(position - 1)
                .i64(1);

        assertThat(new FaultyPeer(cluster.world).send(Method.PIN_EXPORT, late)).containsOnly(Failure.OVERTAKEN);
    }

    @Test
    void refusalsThatLookAlikeAreAllListed() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("t", 1);
        for (String node : List.of("n0", "n0", "n1")) {
            cluster.service(node).noteRefusal(tenant, new Refusal(1, "events", "", "future_ts", ""));
        }
        cluster.world.runFor(1000);

        var listed = cluster.call("n2", service -> service.refusals(tenant));
        assertThat(listed).hasSize(3);
    }

    private static TenantEntry neighbourOf(TestCluster cluster, TenantEntry other) {
        return IntStream.range(0, 20)
                .mapToObj(i -> cluster.put("t" + i, 1))
                .filter(tenant -> tenant.home() == other.home())
                .findFirst()
                .orElseThrow();
    }

    private static int profilesIn(TestCluster cluster, IdentityService.Export export) {
        return Stream.generate(() -> cluster.world.await(export.next(), TestCluster.CALL_MILLIS))
                .takeWhile(Objects::nonNull)
                .mapToInt(List::size)
                .sum();
    }

    private static Event[] people(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(i -> link(1, cookie(i)))
                .toArray(Event[]::new);
    }

    private static String cookie(int number) {
        return "cookie:" + number + "~".repeat(480);
    }
}

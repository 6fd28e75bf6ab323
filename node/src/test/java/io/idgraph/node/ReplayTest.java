package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Change;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is replayed in epochs gives what its tenant had, whatever happened to either. */
class ReplayTest extends LossFixture {
    private final RestoreFixture fixture = new RestoreFixture(cluster);

    ReplayTest() {
        super(new NodeSettings(
                ReplicationSettings.tiny(),
                ControlSettings.defaults(),
                ShardSettings.tiny().withEventsKept(1_000_000),
                GroupCommit.Settings.DEFAULT));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void policiesLeapsGapsAndGiantsComeOutTheSameThoughLeadersDieMeanwhile(long seed) {
        var random = new Random(seed);
        TenantEntry tenant = fixture.tenant("t", 1);
        changePolicy(new PolicyChange(2_000, null, null, null, null, null));
        for (int round = 0; round < 12; round++) {
            cluster.write("n1", tenant, RestoreFixture.history(round * 150, round * 150 + 1 + random.nextInt(150)));
            int first = round * 100;
            cluster.write(
                    "n1",
                    tenant,
                    IntStream.range(first, first + 100)
                            .mapToObj(i -> link(1, "cookie:g" + i, "cookie:g" + (i + 1)))
                            .toArray(Event[]::new));
            switch (round == 5 ? 3 : random.nextInt(3)) {
                case 0 ->
                    changePolicy(
                            new PolicyChange(null, Map.of("login", 1 + random.nextInt(3)), null, null, null, null));
                case 1 -> restart(cluster.leaderOfHome(tenant));
                case 2 -> rebootOn(backUp());
                default -> changePolicy(new PolicyChange(null, null, null, null, null, 3));
            }
        }
        cluster.write("n1", tenant, operator(Op.UNLINK, "cut", 2, "cookie:g20", "cookie:g21"));
        cluster.world.runFor(10_000);
        List<Object> profiles = profilesOf(tenant);
        List<Object> feeds = feedsOf(tenant, fixture.describe(tenant).position());
        long end = fixture.describe(tenant).position();
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(fixture.describe(tenant).home(), tenant.id())
                                .request()
                                .i64(tenant.seed()));
        cluster.awaitSetAside(true);

        String control =
                cluster.node("n0").replicas().group(ShardEntry.CONTROL_GROUP).leader();
        var firstCall = cluster.service(control).recover(tenant, RecoveryRequest.EXACT);
        cluster.world.runFor(50 + random.nextInt(100));
        assertThat(firstCall).isNotDone();
        restart(others(control).get(random.nextInt(2)));
        if (fixture.find("t").id() == tenant.id() || !firstCall.isDone()) {
            cluster.recover(tenant, RecoveryRequest.EXACT);
        }

        TenantEntry recovered = fixture.find("t");
        assertThat(fixture.describe(recovered).shards()).hasSize(3);
        assertThat(profilesOf(recovered)).containsExactlyInAnyOrderElementsOf(profiles);
        assertThat(feedsOf(recovered, end)).isEqualTo(feeds);
    }

    @Test
    void oneThatGetsOnOutlastsLostMessages() {
        TenantEntry tenant = fixture.tenant("t", 1);
        fixture.archive();
        cluster.write("n1", tenant, RestoreFixture.history(0, 1_000));
        cluster.world.runFor(15_000);
        cluster.world.network().noticeLosses(0);
        var writeSets = new AtomicInteger();
        cluster.world
                .network()
                .setFilter(sent -> !new SentCall(sent).isRequestFor(Method.DELIVER_WRITE_SET)
                        || writeSets.incrementAndGet() % 40 != 0
                        || writeSets.get() > 400);

        TenantEntry copy = fixture.restore(RestoreFixture.one("t", "copy", 4));

        cluster.world.network().setFilter(_ -> true);
        assertThat(profilesOf(copy)).containsExactlyInAnyOrderElementsOf(profilesOf(tenant));
    }

    /** The order of a profile's members depends on where it was kept when it was split. */
    private List<Object> profilesOf(TenantEntry tenant) {
        return fixture.export(tenant).stream()
                .collect(Collectors.groupingBy(
                        profile -> List.of(profile.id(), profile.version(), profile.size()),
                        Collectors.flatMapping(profile -> profile.members().stream(), Collectors.toSet())))
                .entrySet()
                .stream()
                .<Object>map(Map.Entry::copyOf)
                .toList();
    }

    /** The log and the changes up to a position, and the digest that a cursor has at each. */
    private List<Object> feedsOf(TenantEntry tenant, long end) {
        List<Object> all = new ArrayList<>();
        collect(all, end, after -> cluster.call("n1", service -> service.log(tenant, after, 333)), LogEntry::position);
        collect(
                all,
                end,
                after -> cluster.call("n1", service -> service.changes(tenant, after, 333)),
                Change::position);
        return all;
    }

    private static <T> void collect(
            List<Object> all, long end, LongFunction<HistoryPage<T>> pages, ToLongFunction<T> positionOf) {
        long digest = 0;
        for (long after = 0; after < end; ) {
            HistoryPage<T> page = pages.apply(after);
            assertThat(page.digestAt(after)).as("the last page's cursor").isEqualTo(digest);
            after = page.isEmpty() ? end : positionOf.applyAsLong(page.getLast());
            digest = page.digestAt(after);
            page.stream()
                    .filter(entry -> positionOf.applyAsLong(entry) <= end)
                    .forEach(entry -> all.add(List.of(entry, page.digestAt(positionOf.applyAsLong(entry)))));
        }
    }

    private void changePolicy(PolicyChange change) {
        cluster.call("n1", service -> service.putTenant("t", change));
    }

    private void restart(String node) {
        cluster.world.machine(node).kill();
        cluster.startStopped();
    }
}

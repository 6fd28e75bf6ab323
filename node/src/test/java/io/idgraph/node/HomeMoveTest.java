package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.NetworkConditions;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spread tenant's home of many chunks moves, with a round trip of 10 ms between the nodes. Times are simulated. */
class HomeMoveTest {
    private static final NetworkConditions FAR = new NetworkConditions(5_000, 5_000, 0, 0, 0, 0);
    private static final int PEOPLE = 60;
    private static final int COOKIES_EACH = 30;

    private TestCluster cluster;
    private TenantEntry tenant;
    private String leader;
    private int successor;
    private Object profilesBefore;
    private int chunksSent;

    @Test
    void writesWaitForAFewRoundTripsAndNotOneForEachChunk() {
        start(Levels.SECOND);
        long atLevel2 = move(FAR, _ -> true);
        int chunks = chunksSent;
        assertThat(chunks).isGreaterThan(64);

        start(Levels.THIRD);

        assertThat(move(FAR, _ -> true)).isLessThan(atLevel2 / 5);
        assertArrivedWhole();
    }

    @Test
    void chunksThatOvertakeEachOtherAreSentAgainInANarrowerWindow() {
        start(Levels.THIRD);
        move(FAR, _ -> true);
        int chunks = chunksSent;
        start(Levels.THIRD);

        move(new NetworkConditions(5_000, 5_000, 0, 0, 0.3, 20), _ -> true);

        assertThat(chunksSent).isBetween(chunks + 1, chunks + 3 * 64);
        assertArrivedWhole();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 40, 65})
    void aLostChunkIsSentAgain(int lost) {
        start(Levels.THIRD);

        move(FAR, chunk -> chunk != lost);

        assertArrivedWhole();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherLeaderMayDieWithChunksOnTheirWay(boolean isSender) {
        start(Levels.THIRD);
        beginMove(FAR, chunk -> chunk < 30);
        cluster.world.runFor(50);

        cluster.world.machine(isSender ? leader : leaderOf(successor)).kill();
        cluster.world.network().setFilter(_ -> true);
        cluster.startStopped();
        awaitWrite();

        assertArrivedWhole();
    }

    private void start(int level) {
        var settings = new NodeSettings(
                ReplicationSettings.defaults(),
                ControlSettings.defaults(),
                ShardSettings.tiny(),
                GroupCommit.Settings.DEFAULT);
        cluster = new TestCluster(1, settings, _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, level));
        tenant = cluster.put("t", 4);
        leader = cluster.lastingLeaderOfHome(tenant);
        for (int person = 0; person < PEOPLE; person++) {
            String login = "login:person" + person;
            cluster.write(
                    leader,
                    tenant,
                    IntStream.range(person * COOKIES_EACH, (person + 1) * COOKIES_EACH)
                            .mapToObj(i -> link(1, login, "cookie:browser" + i))
                            .toArray(Event[]::new));
        }
        profilesBefore = profiles();
        successor = IntStream.rangeClosed(1, 4)
                .filter(shard -> !leaderOf(shard).equals(leader))
                .findFirst()
                .orElseThrow();
    }

    /** Returns how long a write waited from the first chunk on. */
    private long move(NetworkConditions conditions, IntPredicate arrives) {
        beginMove(conditions, arrives);
        long began = cluster.world.millis();
        awaitWrite();
        return cluster.world.millis() - began;
    }

    private void beginMove(NetworkConditions conditions, IntPredicate arrives) {
        chunksSent = 0;
        cluster.world.network().setConditions(conditions);
        cluster.world
                .network()
                .setFilter(sent -> !new SentCall(sent).isRequestFor(Method.ADOPT_HOME) || arrives.test(++chunksSent));
        cluster.wish(
                tenant,
                successor,
                cluster.administration(leader).cachedTenant("t").wantedShards());
        assertThat(cluster.world.runUntil(() -> chunksSent > 0, TestCluster.CALL_MILLIS))
                .isTrue();
    }

    private void awaitWrite() {
        boolean isSaved = false;
        for (int tries = 0; tries < 4 && !isSaved; tries++) {
            var write = cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(2, "cookie:late"))));
            cluster.world.runUntil(write::isDone, TestCluster.CALL_MILLIS);
            isSaved = write.state() == Future.State.SUCCESS;
        }
        assertThat(isSaved).isTrue();
    }

    private void assertArrivedWhole() {
        cluster.world.runFor(3_000);
        for (String node : List.of("n0", "n1", "n2")) {
            assertThat(cluster.node(node).loads())
                    .filteredOn(shard -> shard.tenants().stream().anyMatch(part -> part.homeMoves() >= 0))
                    .extracting(ShardLoad::shard)
                    .containsExactly(successor);
        }
        assertThat(profiles()).usingRecursiveComparison().isEqualTo(profilesBefore);
        // The directory hears of it only with the next report of loads.
        cluster.world.runFor(5_000);
        assertThat(cluster.administration(leader).cachedTenant("t").home()).isEqualTo(successor);
    }

    private Object profiles() {
        String[] logins =
                IntStream.range(0, PEOPLE).mapToObj(i -> "login:person" + i).toArray(String[]::new);
        var profiles =
                cluster.resolve(leader, tenant, IdentityService.LATEST, logins).profiles();
        assertThat(profiles).doesNotContainNull();
        return profiles;
    }

    private String leaderOf(int shard) {
        return cluster.node("n0").replicas().group(shard).leader();
    }
}

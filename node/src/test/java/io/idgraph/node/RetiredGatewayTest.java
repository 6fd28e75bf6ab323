package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that n3 takes while it is retired without knowing it, and so is not told of a revocation. */
class RetiredGatewayTest {
    private static final KeyHash KEY = KeyHash.of("a key");

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults(), 4L << 30, 5);
    private final World world = cluster.world;
    private TenantEntry tenant;
    private int written;

    @BeforeEach
    void create() {
        tenant = cluster.put("t", 1);
        ask(admin -> admin.createKey("t", KEY, KeyScope.ADMIN, ""));
        world.runFor(15_000);
        write("n3");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1_000, 3_000, 6_000})
    void oneThatWasCutOffWithAnotherChangesNothingWhenTheCutEnds(int healMillis) {
        retireBehindACut();
        assertThat(this.<List<String>>ask(admin -> admin.revokeKey("t", KEY.id())))
                .contains("n3");
        assertThat(cluster.administration("n3").cachedKey(KEY)).isNotNull();
        List<LogEntry> before = cluster.log("n0", tenant, 0, 10);
        long end = world.millis() + 7_000;
        IdentityService retired = cluster.service("n3").within(() -> end - world.millis());

        var saved = retired.write(tenant, "", EventBatch.of(List.of(link(1, "login:eve", "cookie:eve"))));
        Futures.detach(retired.putTenant("t", new PolicyChange(7, null, null, null, null, null)));
        Futures.detach(cluster.administration("n3").createKey("t", KeyHash.of("another"), KeyScope.ADMIN, ""));
        world.runFor(healMillis);
        world.network().heal();
        world.runFor(20_000);

        assertThat(cluster.log("n0", tenant, 0, 10)).hasSameSizeAs(before);
        assertThat(this.<List<KeyEntry>>ask(admin -> admin.keys("t"))).isEmpty();
        assertThat(saved).isCompletedExceptionally();
    }

    @Test
    void itServesAgainOnceThoseCallsHaveEnded() {
        retireBehindACut();
        world.network().heal();
        world.runFor(12_000);

        assertThat(millisToWrite("n3")).isLessThan(500);
    }

    @Test
    void oneThatHearsOfItsRetirementServesThroughout() {
        ask(admin -> admin.decommission("n3"));
        while (members() == 5) {
            assertThat(millisToWrite("n3")).isLessThan(2_000);
        }

        for (int i = 0; i < 30; i++) {
            assertThat(millisToWrite("n3")).isLessThan(500);
            world.runFor(500);
        }
    }

    @Test
    void aMemberServesWhileTheControlGroupIsDown() {
        cluster.starve(_ -> true, group -> group == ShardEntry.CONTROL_GROUP);
        world.runFor(10_000);

        assertThat(cluster.administration("n3").cachedKey(KEY)).isNotNull();
        assertThat(millisToWrite("n3")).isLessThan(500);
    }

    /** One after the other, since they may be a shard's majority. They go on hearing each other. */
    private void retireBehindACut() {
        retire("n4");
        world.network().isolate(List.of("n3", "n4"));
        world.runFor(4_000);
        retire("n3");
    }

    private void retire(String node) {
        int before = members();
        ask(admin -> admin.decommission(node));
        assertThat(world.runUntil(() -> members() < before, 120_000)).isTrue();
    }

    private int members() {
        return cluster.administration("n0").cachedCluster().nodes().size();
    }

    private long millisToWrite(String node) {
        long start = world.millis();
        write(node);
        return world.millis() - start;
    }

    private void write(String node) {
        cluster.write(node, tenant, link(1, "login:" + ++written, "cookie:" + written));
    }

    private <T> T ask(Function<Administration, CompletableFuture<T>> call) {
        return world.await(call.apply(cluster.administration("n0")), CALL_MILLIS);
    }
}

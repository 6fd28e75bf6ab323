package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Network;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read with a least position of 0 shows how far a follower has got, without hurrying it. */
class SharedEffectsTest {
    private static final int METHOD_AT = 9;

    private TestCluster cluster;
    private TenantEntry tenant;
    private String leader;
    private List<String> followers;

    @BeforeEach
    void startWithDefaults() {
        start(NodeSettings.defaults());
    }

    private void start(NodeSettings settings) {
        cluster = new TestCluster(settings);
        tenant = cluster.put("shop", 1);
        cluster.world.runFor(5_000);
        leader = cluster.leaderOfHome(tenant);
        followers =
                Stream.of("n0", "n1", "n2").filter(node -> !node.equals(leader)).toList();
    }

    @Test
    void followersCopyTheLeadersEffectsBeforeTheyWouldGiveUpWaiting() {
        long position = write();
        cluster.world.runFor(120);

        assertThat(followers).allMatch(node -> positionOf(node) == position);
        assertAllShowTheLink(position);
    }

    @Test
    void followersRunTheRulesWhenTheEffectsAreLost() {
        filterEffects(_ -> false);
        long position = write();
        cluster.world.runFor(120);
        assertThat(followers).allMatch(node -> positionOf(node) < position);

        cluster.world.runFor(200);
        assertThat(followers).allMatch(node -> positionOf(node) == position);
        assertAllShowTheLink(position);
    }

    @Test
    void damagedEffectsAreNotCopied() {
        filterEffects(message -> {
            message[message.length - 1] ^= 1;
            return true;
        });
        long position = write();
        cluster.world.runFor(120);

        assertThat(followers).allMatch(node -> positionOf(node) < position);
        assertAllShowTheLink(position);
    }

    @Test
    void aReaderDoesNotWaitForEffects() {
        filterEffects(_ -> false);
        long position = write();
        long began = cluster.world.millis();

        assertAllShowTheLink(position);
        assertThat(cluster.world.millis() - began).isLessThan(30);
    }

    @Test
    void noEffectsAreSentOrAwaitedWhenSharingIsOff() {
        start(NodeSettings.defaults().withoutSharedEffects());
        List<byte[]> sent = new ArrayList<>();
        filterEffects(sent::add);
        long position = write();
        cluster.world.runFor(120);

        assertThat(sent).isEmpty();
        assertThat(followers).allMatch(node -> positionOf(node) == position);
    }

    private long write() {
        return cluster.write(leader, tenant, link(1, "login:ada", "cookie:1")).position(0);
    }

    private long positionOf(String node) {
        return cluster.resolve(node, tenant, 0, "login:ada").asOf();
    }

    private void assertAllShowTheLink(long position) {
        for (String node : followers) {
            assertThat(cluster.resolve(node, tenant, position, "cookie:1")
                            .profiles()
                            .getFirst()
                            .members())
                    .isEqualTo(TestCluster.identifiers("login:ada", "cookie:1"));
        }
    }

    private void filterEffects(Predicate<byte[]> passes) {
        cluster.world.network().setFilter(sent -> {
            byte[] bytes = sent.bytes();
            boolean isEffects = sent.lane() == Network.Lane.CALLS
                    && bytes[0] == 0
                    && bytes[METHOD_AT] == Method.SHARE_EFFECTS.ordinal();
            return !isEffects || passes.test(bytes);
        });
    }
}

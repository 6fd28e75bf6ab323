package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.InternalErrors;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home's leader asks the target of a move for room, and has the answer only in its next term. */
class MoveOfAnEarlierTermTest {
    private static final int HELD_MILLIS = 3_000;
    private static final NetworkConditions HOLDING =
            new NetworkConditions(HELD_MILLIS * 1_000, HELD_MILLIS * 1_000, 0, 0, 1, 1);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final World world = cluster.world;
    private SentCall question;
    private long heldAt = -1;

    @Test
    void theMoveIsNotMadeTwice() {
        TenantEntry tenant = cluster.put("shop", 1);
        cluster.write("n0", tenant, link(1, "login:ada", "cookie:laptop"));
        int home = tenant.home();
        String leader = cluster.lastingLeaderOfHome(tenant);
        int target = IntStream.rangeClosed(1, 4)
                .filter(shard -> !group(leader, shard).isLeader())
                .findFirst()
                .orElseThrow();
        String other = group(leader, target).leader();
        long errorsBefore = InternalErrors.count();

        world.network().setFilter(this::holdFirstAnswer);
        cluster.wish(tenant, home, List.of(target));
        assertThat(world.runUntil(() -> heldAt >= 0, 10_000)).isTrue();
        handOver(home, leader, other);
        handOver(home, other, leader);
        world.runFor(1_500);
        assertThat(shardsOf(tenant)).containsExactly(target);
        assertThat(world.millis()).as("moved before the answer came").isLessThan(heldAt + HELD_MILLIS);
        world.runFor(HELD_MILLIS + 1_000);

        assertThat(InternalErrors.count()).isEqualTo(errorsBefore);
        cluster.write("n1", tenant, link(2, "login:ada", "cookie:phone"));
        assertThat(cluster.resolve("n2", tenant, IdentityService.LATEST, "cookie:laptop", "cookie:phone")
                        .profiles())
                .doesNotContainNull()
                .satisfies(both -> assertThat(both.getFirst()).isEqualTo(both.getLast()));
    }

    private boolean holdFirstAnswer(Message sent) {
        var call = new SentCall(sent);
        if (question == null && call.isRequestFor(Method.ASK_ROOM)) {
            question = call;
        }
        boolean isHeld = question != null && call.isReplyWithBody() && call.id() == question.id();
        if (isHeld) {
            heldAt = world.millis();
        }
        world.network().setConditions(isHeld ? HOLDING : NetworkConditions.HEALTHY);
        return true;
    }

    private void handOver(int shard, String from, String to) {
        assertThat(world.runUntil(
                        () -> {
                            group(from, shard).transferLeadership(to);
                            return group(to, shard).isLeader();
                        },
                        HELD_MILLIS))
                .isTrue();
    }

    private List<Integer> shardsOf(TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant)).shards();
    }

    private Group group(String node, int shard) {
        return cluster.node(node).replicas().group(shard);
    }
}

package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import java.io.Serial;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Automatic repair is promised within 10 seconds. Where it misses that, it must still come once the hindrance ends. */
class OverdueRepairTest {
    private static final long PROMISED_MILLIS = 10_000;
    private static final long AMPLE_BYTES = 4L << 30;
    private static final long SCANT_BYTES = 10_000;
    private static final int LOGINS = 1_000;
    private static final String KIOSK = "device:kiosk";
    private static final String WEAKEST = "cookie:last";

    /** Small epochs make a few retries take as long as very many do. */
    private static final NodeSettings SMALL_EPOCHS = new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.tiny(),
            GroupCommit.Settings.DEFAULT);

    private String follower;
    private long memoryBytes = AMPLE_BYTES;
    private final TestCluster cluster = new TestCluster(SMALL_EPOCHS, _ -> memoryBytes, 3, _ -> 1);

    /** Thrown only for lateness, so that no other failure passes for the expected one. */
    private static final class Overdue extends AssertionError {
        @Serial
        private static final long serialVersionUID = 1;

        Overdue(String message) {
            super(message);
        }
    }

    @Test
    void theWeakestHeldPairIsRetriedInTime() {
        TenantEntry tenant = withUnblockedKiosk();

        cluster.world.runFor(PROMISED_MILLIS);

        requireRepair(tenant, Op.RETRY, WEAKEST);
    }

    @Test
    @ExpectedToFail(value = "each change of policy starts the retries again", withExceptions = Overdue.class)
    void alsoWhileThePolicyKeepsChanging() {
        TenantEntry tenant = withUnblockedKiosk();

        keepChangingPolicy();

        requireRepair(tenant, Op.RETRY, WEAKEST);
    }

    @Test
    void andOnceItHasStoppedChanging() {
        TenantEntry tenant = withUnblockedKiosk();
        keepChangingPolicy();

        cluster.world.runFor(PROMISED_MILLIS);

        requireRepair(tenant, Op.RETRY, WEAKEST);
        assertThat(cluster.resolve("n0", tenant, IdentityService.LATEST, WEAKEST)
                        .profiles()
                        .getFirst()
                        .size())
                .isEqualTo(3);
    }

    @Test
    void aSmallHubIsBlockedInTimeAcrossARestart() {
        TenantEntry tenant = withSmallHubAndThen(AMPLE_BYTES);

        requireRepair(tenant, Op.BLOCK, KIOSK);
    }

    @Test
    void alsoWhileANodeIsOverItsMemory() {
        TenantEntry tenant = withSmallHubAndThen(SCANT_BYTES);

        requireRepair(tenant, Op.BLOCK, KIOSK);
    }

    @Test
    void asIsTheLargestThatTheDefaultPolicyAllows() {
        String hub = KIOSK + "~".repeat(490);
        Event[] links = IntStream.range(0, 2_100)
                .mapToObj(i -> link(2, hub, "cookie:" + i))
                .toArray(Event[]::new);

        requireRepair(withHubAndThen(links, SCANT_BYTES, PROMISED_MILLIS / 4), Op.BLOCK, hub);
    }

    @Test
    void andOnceItHasRoomAgain() {
        TenantEntry tenant = withSmallHubAndThen(SCANT_BYTES);

        restartFollowerWith(AMPLE_BYTES);
        cluster.world.runFor(PROMISED_MILLIS);

        requireRepair(tenant, Op.BLOCK, KIOSK);
    }

    /** All but one of the logins stay held, so every new search finds them again ahead of the cookie. */
    private TenantEntry withUnblockedKiosk() {
        TenantEntry tenant = cluster.put("t", 2);
        cluster.world.runFor(5_000);
        cluster.write("n0", tenant, operator(Op.BLOCK, "b", 1, KIOSK));
        cluster.write("n0", tenant, logins(LOGINS));
        cluster.write("n0", tenant, link(3, KIOSK, WEAKEST));
        cluster.write("n0", tenant, operator(Op.UNBLOCK, "u", 4, KIOSK));
        return tenant;
    }

    private void keepChangingPolicy() {
        long end = cluster.world.millis() + PROMISED_MILLIS;
        for (int round = 0; cluster.world.millis() < end; round++) {
            var change = new PolicyChange(500 + round % 2, null, null, null, null, null);
            cluster.call("n0", service -> service.putTenant("t", change));
            cluster.world.runFor(100);
        }
    }

    /** The links are admitted before a follower comes back with this much memory, and saved afterwards. */
    private TenantEntry withSmallHubAndThen(long bytes) {
        return withHubAndThen(logins(30), bytes, PROMISED_MILLIS);
    }

    private TenantEntry withHubAndThen(Event[] links, long bytes, long waitMillis) {
        TenantEntry tenant = cluster.put("t", 1);
        String leader = cluster.lastingLeaderOfHome(tenant);
        follower = leader.equals("n2") ? "n1" : "n2";
        cluster.starve(node -> !node.equals(leader), group -> group == tenant.home());
        var saved = cluster.service(leader).write(tenant, "", EventBatch.of(List.of(links)));
        cluster.world.runFor(20);
        restartFollowerWith(bytes);
        cluster.world.runFor(400);
        cluster.starve(_ -> false, _ -> false);
        assertThat(cluster.world.await(saved, TestCluster.CALL_MILLIS).status(0))
                .isEqualTo(Status.APPLIED);
        cluster.world.runFor(waitMillis);
        return tenant;
    }

    private void restartFollowerWith(long bytes) {
        cluster.world.machine(follower).kill();
        memoryBytes = bytes;
        cluster.start(follower);
    }

    private static Event[] logins(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> link(2, KIOSK, "login:" + i))
                .toArray(Event[]::new);
    }

    private void requireRepair(TenantEntry tenant, Op op, String identifier) {
        int automatic = 0;
        for (List<LogEntry> page = cluster.log("n0", tenant, 0, 1_000);
                !page.isEmpty();
                page = cluster.log("n0", tenant, page.getLast().position(), 1_000)) {
            for (LogEntry entry : page) {
                if (entry instanceof LogEntry.OfEvent saved
                        && String.valueOf(saved.event().id()).startsWith("auto-")) {
                    if (saved.event().op() == op && saved.event().identifiers().contains(Identifier.of(identifier))) {
                        return;
                    }
                    automatic++;
                }
            }
        }
        throw new Overdue("no " + op + " of " + identifier + " among " + automatic + " automatic events");
    }
}

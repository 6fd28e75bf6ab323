package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a client was answered stays true, whatever its request's steps were still doing. */
class TimeLimitTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("t", 1);
    private final String leader = cluster.lastingLeaderOfHome(tenant);
    private final String gateway = Stream.of("n0", "n1", "n2")
            .filter(node -> !node.equals(leader)
                    && !cluster.node(node)
                            .replicas()
                            .group(ShardEntry.CONTROL_GROUP)
                            .isLeader())
            .findFirst()
            .orElseThrow();

    @Test
    void aPutWhoseTimeIsOverDoesNotUndoALaterOne() {
        Futures.detach(within(1000).putTenant("t", sizeCap(111)));
        cluster.world.machine(gateway).pause();
        cluster.world.runFor(1100);

        cluster.call(leader, service -> service.putTenant("t", sizeCap(222)));
        cluster.world.machine(gateway).resume();
        cluster.world.runFor(10_000);

        assertThat(cluster.call(leader, service -> service.describe(tenant))
                        .policy()
                        .maxProfileSize())
                .isEqualTo(222);
    }

    @Test
    void aWriteEndsByItsOwnLimitAndNotByThatOfAnotherInItsBeat() {
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            return !(call.isRequest() && call.method().name().startsWith("WRITE"));
        });
        var hasty = within(50).write(tenant, "", EventBatch.of(List.of(link(1, "cookie:hasty"))));
        cluster.world.runFor(60);
        assertThat(hasty).isCompletedExceptionally();
        cluster.world.network().setFilter(_ -> true);

        var late = within(-1).write(tenant, "", EventBatch.of(List.of(link(1, "cookie:late"))));
        cluster.write(gateway, tenant, link(1, "cookie:patient"));
        cluster.world.runFor(10_000);

        assertThat(late).isCompletedExceptionally();
        assertThat(cluster.log(leader, tenant, 1, 10)).hasSize(1);
    }

    @Test
    void aPutThatIsSavedIsNeverSaidToHaveChangedNothing() {
        cluster.world.runFor(2_000);
        Set<Long> toControl = new HashSet<>();
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequestFor(Method.CONTROL) || call.isRequestFor(Method.CONTROL_CHANGE)) {
                toControl.add(call.id());
            } else if (call.isCall() && toControl.remove(call.id()) && call.isReplyWithBody()) {
                call.turnInto(Failure.OVERLOADED);
            }
            return true;
        });

        Failure failure = cluster.failureOf(
                gateway, service -> service.putTenant("t", new PolicyChange(77, null, null, null, null, 2)));

        assertThat(failure).isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.call(leader, service -> service.describe(tenant))
                        .policy()
                        .maxProfileSize())
                .isEqualTo(77);
    }

    @Test
    void aQuestionForTheSpellingDoesNotInheritTheFailureOfAnEarlierOne() {
        long healedAt = cluster.world.millis() + 6_000;
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            return cluster.world.millis() >= healedAt || !call.isRequest() || call.method() != Method.DESCRIBE_TENANT;
        });
        CompletableFuture<String> earlier = cluster.service(gateway).spelling(tenant);
        cluster.world.runFor(6_000);

        CompletableFuture<String> later = cluster.service(gateway).spelling(tenant);

        assertThat(cluster.world.await(later, TestCluster.CALL_MILLIS)).isEmpty();
        assertThat(earlier).isCompletedExceptionally();
    }

    private IdentityService within(long millis) {
        long end = cluster.world.millis() + millis;
        return cluster.service(gateway).within(() -> end - cluster.world.millis());
    }

    private static PolicyChange sizeCap(int members) {
        return new PolicyChange(members, null, null, null, null, null);
    }
}

package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard that is late gets few calls, however many clients wait for it. */
class CallStormTest {
    private static final String PERSON = "login:a";
    private static final int PER_SECOND = 2_000;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private TenantEntry tenant;
    private long position;
    private int requests;

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void aHomeThatIsOnItsWayIsAskedForByOneCall(int partitions) {
        start(partitions);
        TenantEntry neighbour = neighbourOnAnotherShard();
        List<Integer> slices = cluster.administration("n0").cachedTenant("shop").wantedShards();
        List<Long> adoptions = new ArrayList<>();
        // The successor takes the first chunk, and so has a part of the home.
        drop(sent -> {
            var call = new SentCall(sent);
            return call.isRequestFor(Method.ADOPT_HOME) && adoptions.add(call.id()) && adoptions.size() > 1;
        });
        keepLeadersApart(tenant.home(), neighbour.home());
        cluster.wish(tenant, neighbour.home(), slices);
        assertThat(cluster.world.runUntil(() -> adoptions.size() > 1, 10_000)).isTrue();

        IntFunction<CompletableFuture<?>> mix = i -> switch (i % 10) {
            case 0 -> cluster.service(gateway(i)).write(tenant, "", EventBatch.of(List.of(link(2, "cookie:" + i))));
            case 1 -> lookUp(gateway(i), neighbour, LATEST);
            default -> lookUp(gateway(i), tenant, i % 2 == 0 ? LATEST : position);
        };
        offer(1, mix);
        requests = 0;
        List<CompletableFuture<?>> waiting = offer(1, mix);
        assertThat(requests).isLessThan(PER_SECOND / 2);

        drop(_ -> false);
        cluster.world.runFor(4_400);
        assertThat(waiting).allMatch(call -> call.state() == Future.State.SUCCESS);
    }

    /** Beyond the lookups' deadline, when those that have waited longest have no time left. */
    @ParameterizedTest
    @CsvSource({"1", "3"})
    void aHomeThatStandsStillIsNotAskedForEachLookup(int partitions) {
        start(partitions);
        String lagging = lagBehindAWrite();
        drop(sent -> isReplicationTo(lagging, sent) || isCallTo(lagging, sent));
        IntFunction<CompletableFuture<?>> mix = i -> lookUp(lagging, tenant, i % 2 == 0 ? LATEST : position);

        offer(7, mix);
        requests = 0;
        List<CompletableFuture<?>> waiting = offer(2, mix);
        assertThat(requests).isLessThan(PER_SECOND);

        drop(_ -> false);
        cluster.world.runFor(4_400);
        assertThat(waiting).allMatch(call -> call.state() == Future.State.SUCCESS);
    }

    @Test
    void readsThatAReplicaCanAnswerPassThoseThatWait() {
        start(1);
        long old = position;
        String lagging = lagBehindAWrite();
        drop(sent -> isReplicationTo(lagging, sent) || isCallTo(lagging, sent));
        offer(1, _ -> lookUp(lagging, tenant, position));

        var query = Query.resolve(identifiers(PERSON), false);
        assertThat(cluster.world
                        .await(cluster.service(lagging).read(tenant, query, old), 50)
                        .asOf())
                .isEqualTo(old);
    }

    @Test
    void aLateFollowerKeepsFewReadsWaiting() {
        start(1);
        String lagging = lagBehindAWrite();
        ByteWriter read = new Address(tenant.home(), tenant.id())
                .request()
                .zigzag(position)
                .zigzag(0)
                .bool(false);
        Query.resolve(identifiers(PERSON), false).writeTo(read);

        List<Failure> failures =
                new FaultyPeer(cluster.world).send(Collections.nCopies(1_000, lagging).stream(), Method.READ, read);

        assertThat(Collections.frequency(failures, Failure.TRY_OTHER_NODE)).isBetween(800, 990);
    }

    private void start(int partitions) {
        tenant = cluster.put("shop", partitions);
        position = cluster.write("n0", tenant, link(1, PERSON)).position(0);
        cluster.lastingLeaderOfHome(tenant);
        for (int i = 0; i < 6; i++) {
            cluster.world.await(lookUp(gateway(i), tenant, position), TestCluster.CALL_MILLIS);
            cluster.world.runFor(300);
        }
    }

    private TenantEntry neighbourOnAnotherShard() {
        return IntStream.range(0, 10)
                .mapToObj(i -> cluster.put("other-" + i, 1))
                .filter(other -> other.home() != tenant.home())
                .findFirst()
                .orElseThrow();
    }

    /** Only calls between nodes can be held back. */
    private void keepLeadersApart(int one, int other) {
        String leader = cluster.node("n0").replicas().group(one).leader();
        if (leader.equals(cluster.node("n0").replicas().group(other).leader())) {
            cluster.node(leader).replicas().group(other).transferLeadership(leader.equals("n0") ? "n1" : "n0");
            cluster.world.runFor(300);
        }
    }

    /** Gives a follower of the home, which lacks the write at {@link #position}. */
    private String lagBehindAWrite() {
        String leader = cluster.leaderOfHome(tenant);
        String lagging = leader.equals("n1") ? "n2" : "n1";
        drop(sent -> isReplicationTo(lagging, sent));
        position = cluster.write(leader, tenant, link(2, PERSON, "cookie:new")).position(0);
        return lagging;
    }

    private static boolean isReplicationTo(String node, Message sent) {
        return sent.to().equals(node)
                && sent.lane() == Network.Lane.REPLICATION
                && Envelope.decode(sent.bytes()).group() > 0;
    }

    private static boolean isCallTo(String node, Message sent) {
        return sent.to().equals(node) && sent.lane() == Network.Lane.CALLS;
    }

    private void drop(Predicate<Message> lost) {
        cluster.world.network().setFilter(sent -> {
            requests += new SentCall(sent).isRequest() ? 1 : 0;
            return !lost.test(sent);
        });
    }

    private List<CompletableFuture<?>> offer(int seconds, IntFunction<CompletableFuture<?>> call) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int i = 0; i < seconds * PER_SECOND; i++) {
            calls.add(call.apply(i));
            if (i % (PER_SECOND / 1_000) == 0) {
                cluster.world.runFor(1);
            }
        }
        return calls;
    }

    private CompletableFuture<?> lookUp(String node, TenantEntry of, long atLeast) {
        return cluster.service(node).resolve(of, identifiers(PERSON), MemberFilter.NONE, atLeast);
    }

    private static String gateway(int turn) {
        return "n" + turn % 3;
    }
}

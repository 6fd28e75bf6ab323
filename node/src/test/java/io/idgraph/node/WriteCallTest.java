package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A collector's one call to a shard carries a whole tenant's part and a spread tenant's. */
class WriteCallTest {
    private static final int MANY_EPOCHS = 600;

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);
    private final TenantEntry spread;
    private final TenantEntry whole;
    private final String leader;
    private final String gateway;
    private final List<Long> calls = new ArrayList<>();
    private boolean losesFirstAnswer;

    WriteCallTest() {
        int home = cluster.put("spread", 4).home();
        TenantEntry created = cluster.put("whole", 1);
        cluster.world.runFor(5_000);
        cluster.moveHome(created, home, List.of(home));
        spread = cluster.call("n0", service -> service.tenant("spread"));
        whole = cluster.call("n0", service -> service.tenant("whole"));
        leader = cluster.lastingLeaderOfHome(whole);
        gateway = leader.equals("n0") ? "n1" : "n0";
        // After this the gateway knows the leader's clock, and no call is turned back for want of it.
        cluster.write(gateway, whole, link(1, "cookie:first"));
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequestFor(Method.WRITE_EVENTS)) {
                return calls.add(call.id());
            }
            return !losesFirstAnswer || calls.isEmpty() || !call.isCall() || call.id() != calls.getFirst();
        });
    }

    @Test
    void bothAreSavedByOneCall() {
        requireSavedOnce(3, () -> {});
        assertThat(calls).hasSize(1);
    }

    @Test
    void aBusyTenantsPartWaitsAtTheLeaderAndIsNotSentAgain() {
        cluster.service(leader).putTenant("whole", new PolicyChange(50, null, null, null, null, null));
        List<CompletableFuture<Outcomes>> results = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            results.addAll(send(1, CALL_MILLIS, whole));
            cluster.world.runFor(1);
        }
        results.forEach(result -> cluster.world.await(result, CALL_MILLIS));
        assertThat(calls).hasSize(results.size());
    }

    @Test
    void aSlowPartIsAnsweredAfterTheOthersAndSavedOnce() {
        long before = position(spread);
        List<CompletableFuture<Outcomes>> results = send(MANY_EPOCHS, 20, whole, spread);

        cluster.world.await(results.getFirst(), CALL_MILLIS);
        assertThat(results.getLast()).isNotDone();
        requirePositionsFrom(before, spread, results.getLast());
    }

    @Test
    void aSlowPartDelaysTheOthersByLessThanTheWriteWindowAllows() {
        List<CompletableFuture<Outcomes>> results = send(4 * MANY_EPOCHS, CALL_MILLIS, whole, spread);

        cluster.world.runFor(350);
        assertThat(results.getFirst()).isCompleted();
        assertThat(results.getLast()).isNotDone();
    }

    @Test
    void manyCollectorsShareEntriesButALoneWriteDoesNotWait() {
        sendTenAMillisecondFor(1_000);
        List<Integer> appends = new ArrayList<>();
        cluster.world.network().setFilter(sent -> {
            if (sent.lane() == Network.Lane.REPLICATION
                    && sent.to().equals(gateway)
                    && Envelope.decode(sent.bytes()).group() == whole.home()) {
                // The gateway gets the entries from the leader, or from the other follower.
                List<Entry> entries = switch (Envelope.decode(sent.bytes()).message()) {
                    case Message.Append append -> append.entries();
                    case Message.Forwarded forwarded -> forwarded.append().entries();
                    default -> List.of();
                };
                appends.add((int) entries.stream().filter(Entry::isProposal).count());
            }
            return true;
        });
        sendTenAMillisecondFor(1_000);
        // There are 200 beats and 10 or 11 collectors' ticks. A call that comes in the very millisecond of a tick gets
        // a second entry.
        assertThat(appends.stream().mapToInt(entries -> entries).sum()).isBetween(10, 2 * 11);

        cluster.world.runFor(5_000);
        CompletableFuture<Outcomes> lone = send(1, CALL_MILLIS, whole).getFirst();
        cluster.world.runFor(10);
        assertThat(lone).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 10, 20, 50, 200})
    void eachIsSavedOnceWheneverTheLeaderDies(int millis) {
        losesFirstAnswer = true;
        requireSavedOnce(MANY_EPOCHS / 4, () -> {
            cluster.world.runFor(millis);
            cluster.world.machine(leader).kill();
        });
    }

    @Test
    void andIfTheirHomesMoveBeforeTheCallIsSentAgain() {
        losesFirstAnswer = true;
        requireSavedOnce(3, () -> {
            cluster.world.runFor(200);
            moveBoth();
            cluster.world.machine(leader).kill();
        });
    }

    @Test
    void partsFollowHomesThatHaveMovedUnseen() {
        moveBoth();
        requireSavedOnce(3, () -> {});
    }

    private void sendTenAMillisecondFor(int millis) {
        for (int i = 0; i < millis; i++) {
            IntStream.range(0, 10).forEach(_ -> send(1, CALL_MILLIS, whole));
            cluster.world.runFor(1);
        }
    }

    private void moveBoth() {
        int other = spread.wantedShards().stream()
                .filter(shard -> shard != spread.home())
                .findFirst()
                .orElseThrow();
        cluster.wish(whole, other, List.of(other));
        cluster.moveHome(spread, other, spread.wantedShards());
        cluster.moveHome(whole, other, List.of(other));
    }

    private void requireSavedOnce(int events, Runnable meanwhile) {
        long wholeBefore = position(whole);
        long spreadBefore = position(spread);
        List<CompletableFuture<Outcomes>> results = send(events, CALL_MILLIS, whole, spread);
        meanwhile.run();
        requirePositionsFrom(wholeBefore, whole, results.getFirst());
        requirePositionsFrom(spreadBefore, spread, results.getLast());
    }

    private void requirePositionsFrom(long before, TenantEntry tenant, CompletableFuture<Outcomes> result) {
        Outcomes outcomes = cluster.world.await(result, CALL_MILLIS);
        assertThat(IntStream.range(0, outcomes.count())).allMatch(i -> outcomes.position(i) == before + 1 + i);
        assertThat(position(tenant)).isEqualTo(before + outcomes.count());
    }

    private List<CompletableFuture<Outcomes>> send(int events, long answerMillis, TenantEntry... tenants) {
        EventBatch batch = EventBatch.of(
                IntStream.range(0, events).mapToObj(i -> link(1, "cookie:" + i)).toList());
        var write = new ShardWrite(whole.home(), tenants.length, tenants.length * batch.byteSize());
        List<CompletableFuture<Outcomes>> results = new ArrayList<>();
        for (TenantEntry tenant : tenants) {
            write.add(tenant, "", batch);
            results.add(new CompletableFuture<>());
        }
        write.onPartEnd(part -> write.complete(part, results.get(part)));
        cluster.service(gateway).writeTogether(write, answerMillis);
        return results;
    }

    private long position(TenantEntry tenant) {
        return cluster.call(gateway, service -> service.describe(tenant)).position();
    }
}

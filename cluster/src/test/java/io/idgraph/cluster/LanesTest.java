package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.CALL_MILLIS;
import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.Beat;
import io.idgraph.platform.Network;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LanesTest {
    private static final int REPEATS_PER_SECOND = 100;

    private final List<Method> requests = new ArrayList<>();
    private TestCluster cluster;
    private TenantEntry tenant;

    @Test
    void lanesOpenWhileRepeatsAreManyAndCostNothingOtherwise() {
        start(ShardSettings.defaults().withLaneRepeatsPerSecond(REPEATS_PER_SECOND));

        sendRepeats(REPEATS_PER_SECOND / 4, 3);
        assertThat(requests).contains(Method.WRITE_EVENTS).doesNotContain(Method.WRITE_TO_LANE, Method.DRAFT_LANE);

        sendRepeats(REPEATS_PER_SECOND * 3, 1);
        requests.clear();
        sendRepeats(REPEATS_PER_SECOND * 3, 1);
        assertThat(requests).contains(Method.WRITE_TO_LANE).doesNotContain(Method.WRITE_EVENTS);

        sendRepeats(REPEATS_PER_SECOND / 4, 9);
        requests.clear();
        sendRepeats(REPEATS_PER_SECOND / 4, 1);
        assertThat(requests).contains(Method.WRITE_EVENTS).doesNotContain(Method.WRITE_TO_LANE, Method.DRAFT_LANE);
    }

    @Test
    void everyEventIsInTheLogAtItsPositionAlsoAfterARestart() {
        start(ShardSettings.tiny().withLaneRepeatsPerSecond(0));
        Map<Long, Event> acknowledged = new TreeMap<>();
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<Void>> writes = new ArrayList<>();
            for (int writer = 0; writer < 6; writer++) {
                String id = round + "-" + writer;
                List<Event> events = List.of(
                        operator(Op.LINK, "a" + id, round, "login:a", "cookie:1"),
                        operator(Op.LINK, "b" + id, round, "login:" + writer, "cookie:w" + writer),
                        operator(
                                Op.LINK,
                                "c" + id,
                                round,
                                "login:a",
                                writer == round % 9 ? "cookie:" + id : "cookie:1"));
                writes.add(startWrite("n" + writer % 3, events).thenAccept(outcomes -> {
                    for (int i = 0; i < events.size(); i++) {
                        acknowledged.put(outcomes.position(i), events.get(i));
                    }
                }));
            }
            writes.forEach(write -> cluster.world.await(write, CALL_MILLIS));
        }

        assertThat(requests).contains(Method.WRITE_TO_LANE, Method.RECALL_REPEATS);
        assertThat(acknowledged).hasSize(360);
        assertThat(logAfter(2)).isEqualTo(acknowledged);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertThat(logAfter(2)).isEqualTo(acknowledged);
    }

    @Test
    void aRepeatThroughALaneRaisesItsMark() {
        start(ShardSettings.tiny().withLaneRepeatsPerSecond(0));
        cluster.write("n0", tenant, link(20, "login:a", "cookie:1"));
        cluster.write("n0", tenant, operator(Op.UNLINK, "u", 10, "login:a", "cookie:1"));

        assertThat(cluster.write("n0", tenant, link(20, "login:a", "cookie:1")).status(0))
                .isEqualTo(Status.STALE);
    }

    @Test
    void aWriteWhoseLaneNeverHearsItsResultIsLoggedOnce() {
        start(ShardSettings.tiny().withLaneRepeatsPerSecond(0));
        cluster.world.network().setFilter(sent -> !new SentCall(sent).isRequestFor(Method.ANSWER_LANE));

        List<CompletableFuture<Outcomes>> writes = IntStream.range(0, 3)
                .mapToObj(i -> startWrite("n0", List.of(link(5, "login:a", "cookie:1"))))
                .peek(_ -> cluster.world.runFor(10))
                .toList();
        cluster.world.runFor(1_000);
        assertThat(writes).anyMatch(write -> !write.isDone());

        assertThat(writes.stream()
                        .map(write -> cluster.world.await(write, CALL_MILLIS).position(0)))
                .containsExactlyInAnyOrder(3L, 4L, 5L);
        assertThat(logAfter(2)).hasSize(3);
    }

    @Test
    void aSecondCopyOfAWriteThatIsUnderWayVoidsNoEpoch() {
        start(ShardSettings.tiny().withLaneRepeatsPerSecond(0));
        String gateway = cluster.leaderOfHome(tenant).equals("n0") ? "n1" : "n0";
        cluster.write(gateway, tenant, link(2, "login:a", "cookie:1"));
        var peer = new FaultyPeer(cluster.world);
        List<ByteWriter> copies = new ArrayList<>();
        boolean[] homeCommits = {false};
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequest()) {
                requests.add(call.method());
            }
            if (call.isRequestFor(Method.WRITE_TO_LANE)) {
                copies.add(call.body());
            }
            return homeCommits[0]
                    || sent.lane() != Network.Lane.REPLICATION
                    || Envelope.decode(sent.bytes()).group() != tenant.home();
        });
        List<CompletableFuture<Outcomes>> writes = new ArrayList<>();
        while (copies.isEmpty()) {
            writes.add(startWrite(gateway, List.of(link(3, "login:a", "cookie:1"))));
            cluster.world.runFor(1);
        }
        cluster.world.runFor(60);

        peer.send(Method.WRITE_TO_LANE, copies.getFirst());
        cluster.world.runFor(60);
        writes.add(startWrite(gateway, List.of(link(4, "login:a", "cookie:1"))));
        cluster.world.runFor(60);
        requests.clear();
        homeCommits[0] = true;

        writes.forEach(write -> cluster.world.await(write, CALL_MILLIS));
        assertThat(requests).doesNotContain(Method.WRITE_EVENTS);
        assertThat(logAfter(3)).hasSize(writes.size());
    }

    @Test
    void theLogBeginsWhereItsLanesStillHaveIt() {
        start(ShardSettings.defaults().withEventsKept(1_000).withLaneRepeatsPerSecond(0));
        sendRepeats(5_000, 4);

        TenantInfo info = cluster.call("n0", service -> service.describe(tenant));
        long after = info.history().logFrom() - 1;
        assertThat(after).isPositive();
        assertThat(logAfter(after)).hasSize((int) (info.position() - after));
    }

    private void start(ShardSettings settings) {
        cluster = new TestCluster(new NodeSettings(
                ReplicationSettings.defaults(), ControlSettings.defaults(), settings, Beat.Settings.DEFAULT));
        tenant = cluster.put("shop", 4);
        cluster.world.runFor(5_000);
        cluster.write("n0", tenant, link(1, "login:a", "cookie:1"));
        cluster.world.network().setFilter(sent -> {
            if (new SentCall(sent).isRequest()) {
                requests.add(new SentCall(sent).method());
            }
            return true;
        });
    }

    private void sendRepeats(int perSecond, int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            var write = startWrite(
                    "n" + tenth % 3, Collections.nCopies(perSecond / 10, link(tenth, "login:a", "cookie:1")));
            cluster.world.runFor(100);
            cluster.world.await(write, CALL_MILLIS);
        }
    }

    private CompletableFuture<Outcomes> startWrite(String node, List<Event> events) {
        return cluster.service(node).write(tenant, "", EventBatch.of(events));
    }

    private Map<Long, Event> logAfter(long position) {
        var log = new TreeMap<Long, Event>();
        for (List<LogEntry> page = cluster.log("n1", tenant, position, 100);
                !page.isEmpty();
                page = cluster.log("n1", tenant, log.lastKey(), 100)) {
            page.forEach(entry -> log.put(entry.position(), ((LogEntry.OfEvent) entry).event()));
        }
        return log;
    }
}

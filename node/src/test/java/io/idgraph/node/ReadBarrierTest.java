package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Default lookups as the lookup thread makes them, on the node that leads the tenant's home. */
class ReadBarrierTest {
    private static final String PERSON = "login:a";
    private static final long NO_ANSWER = -1;

    private TestCluster cluster;
    private TenantEntry tenant;
    private String leader;
    private long before;

    @ParameterizedTest
    @CsvSource({"2, 1", "2, 4", "3, 1", "3, 4"})
    void theyShowWhatWasAcknowledgedAndUseSurveysOnlyFromLevelThree(int level, int partitions) {
        start(level, partitions);
        long position = cluster.write("n0", tenant, link(2, "login:b")).position(0);
        List<Message> surveys = new ArrayList<>();
        cluster.world.network().setFilter(sent -> {
            if (sent.lane() == Network.Lane.REPLICATION
                    && Envelope.decode(sent.bytes()).message() instanceof Message.TermsRequest request) {
                surveys.add(request);
            }
            return true;
        });

        assertThat(cluster.world.await(lookUp(50), 20)).isEqualTo(position);
        assertThat(surveys).hasSize(level - 2);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "2, 4", "3, 1", "3, 4"})
    void aLeaderThatIsCutOffGivesNoProof(int level, int partitions) {
        start(level, partitions);
        cluster.world.network().isolate(List.of(leader));

        assertThat(cluster.world.await(lookUp(1), TestCluster.CALL_MILLIS)).isEqualTo(NO_ANSWER);
    }

    /** Only surveys reach it, so it does not hear that it has a successor. */
    @ParameterizedTest
    @CsvSource({"1", "4"})
    void norDoesOneThatWasDeposedWhileItStoodStill(int partitions) {
        start(3, partitions);
        cluster.world
                .network()
                .setFilter(sent -> !sent.to().equals(leader)
                        || (sent.lane() == Network.Lane.REPLICATION
                                && Envelope.decode(sent.bytes()).message() instanceof Message.Terms));
        cluster.world.machine(leader).pause();
        cluster.world.runFor(5_000);
        cluster.write(leader.equals("n0") ? "n1" : "n0", tenant, link(2, PERSON, "cookie:b"));

        CompletableFuture<Long> position = lookUp(1);
        cluster.world.machine(leader).resume();

        assertThat(cluster.world.await(position, TestCluster.CALL_MILLIS)).isEqualTo(NO_ANSWER);
    }

    /** A follower may run a committed batch before its leader does, and show it to a reader. */
    @ParameterizedTest
    @CsvSource({"2", "3"})
    void theyWaitForWhatTheLeaderHasYetToRun(int level) {
        start(level, 1);
        Event[] many = IntStream.range(0, 1_000)
                .mapToObj(person -> link(2, "login:" + person, "cookie:" + person))
                .toArray(Event[]::new);
        var written = cluster.service(leader).write(tenant, "", EventBatch.of(List.of(many)));
        List<CompletableFuture<Long>> begunMidway = new ArrayList<>();
        var batch = new LookupBatch().fill(identifiers(PERSON));
        cluster.world.machine(leader).afterEachTask(() -> {
            boolean isMidway = reader().lookUp(batch, 0) == LocalOutcome.ANSWERED && batch.asOf() > before;
            if (isMidway && !written.isDone()) {
                begunMidway.add(lookUp(1));
            }
            return begunMidway.isEmpty();
        });

        long position = cluster.world.await(written, TestCluster.CALL_MILLIS).position(many.length - 1);

        assertThat(cluster.world.await(begunMidway.getFirst(), 100)).isEqualTo(position);
    }

    private void start(int level, int partitions) {
        cluster = new TestCluster(1, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, level));
        tenant = cluster.put("shop", partitions);
        before = cluster.write("n0", tenant, link(1, PERSON, "cookie:a")).position(0);
        cluster.world.runFor(5_000);
        leader = cluster.lastingLeaderOfHome(tenant);
        cluster.call(leader, service -> service.spelling(tenant));
        for (int time = 0; time < 3; time++) {
            cluster.call(leader, service -> service.resolve(tenant, identifiers(PERSON), false, LATEST));
        }
    }

    private LocalReader reader() {
        return Objects.requireNonNull(cluster.service(leader).localReader(tenant, ""));
    }

    /** So many share a barrier. Gives the position of the last. */
    private CompletableFuture<Long> lookUp(int count) {
        var batch = new LookupBatch().fill(identifiers(PERSON));
        var barrier = new ReadBarrier();
        List<ReadBarrier.Ticket> tickets = IntStream.range(0, count)
                .mapToObj(_ -> Objects.requireNonNull(reader().join(barrier, batch)))
                .toList();
        var position = new CompletableFuture<Long>();
        barrier.begin(() -> {
            LocalReader proven = tickets.getLast().proven();
            position.complete(
                    proven != null && proven.lookUp(batch, 0) == LocalOutcome.ANSWERED ? batch.asOf() : NO_ANSWER);
        });
        return position;
    }
}

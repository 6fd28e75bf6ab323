package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader dies with Bob's write, the others give its position to Alice, and then the shard goes back. */
class OverwrittenWriteTest extends LossFixture {
    private final TenantEntry tenant = tenantWithHistory(1);
    private final long kept = write(tenant, "cookie:last");
    private final String keptId = idOf(tenant, "cookie:last");

    private List<Long> digestsBefore = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteThatOnlyADeadLeaderHadTakesNothingThatWentToAnother(boolean restores) {
        assertBobTakesNoIdOfAlice((leader, backups) -> {
            if (restores) {
                restore(backups);
            } else {
                loseDisksAndAccept(others(leader));
                cluster.startStopped();
            }
        });

        assertThat(idOf(tenant, "login:bob")).as("may have been acknowledged").isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItTakeAnIdAfterUnmarkedSnapshots(boolean isFirstWriteOfItsLeader) {
        if (isFirstWriteOfItsLeader) {
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
        }

        assertBobTakesNoIdOfAlice((_, snapshots) -> rebootOn(snapshots));
    }

    @Test
    void norAPosition() {
        long alice = assertBobTakesNoIdOfAlice((_, snapshots) -> rebootOn(snapshots));

        assertThat(write(tenant, "login:bob")).isGreaterThan(alice);
        assertFeedsAreGone(tenant, alice);
    }

    @Test
    void aReaderWhoStoppedBeforeBothWritesGoesOn() {
        assertBobTakesNoIdOfAlice((_, snapshots) -> rebootOn(snapshots));

        assertThat(digestsAt("n1", kept)).isEqualTo(digestsBefore);
    }

    /** Of the log and of the changes, as a reader who has got that far is checked. */
    private List<Long> digestsAt(String node, long position) {
        return List.of(
                cluster.call(node, service -> service.log(tenant, position, 1)).digestAt(position),
                cluster.call(node, service -> service.changes(tenant, position, 1))
                        .digestAt(position));
    }

    /** Returns Alice's position. */
    private long assertBobTakesNoIdOfAlice(BiConsumer<String, List<Drive.Image>> goBack) {
        String leader = cluster.leaderOfHome(tenant);
        others(leader).forEach(node -> cluster.world.machine(node).kill());
        Futures.detach(cluster.service(leader).write(tenant, "", EventBatch.of(List.of(link(1, "login:bob")))));
        cluster.world.runFor(100);
        cluster.world.machine(leader).kill();
        List<Drive.Image> backups = backUp();
        others(leader).forEach(cluster::start);
        cluster.world.runFor(10_000);
        String other = others(leader).getFirst();
        long lost = cluster.write(other, tenant, link(1, "login:alice")).position(0);
        String lostId = idOf(other, tenant, "login:alice");

        digestsBefore = digestsAt(other, kept);

        goBack.accept(leader, backups);

        String ofBob = idOf(tenant, "login:bob");
        assertThat(ofBob).isNotEqualTo(lostId);
        assertThat(idOf(tenant, "cookie:last")).isEqualTo(keptId);
        assertThat(cluster.log("n1", tenant, kept, 10)).hasSize(ofBob == null ? 0 : 1);
        assertFeedsAreGone(tenant, lost);
        return lost;
    }
}

package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without a leader, a committed entry that lacks its confirmation fits in no checkpoint, and nor does any after it. */
class UndecidedTailTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void votersThatNeedACheckpointGetOneThoughTheLastChangeOfMembersCannotBeApplied(long seed) {
        var cluster = new TestCluster(seed, 4, 1, ReplicationSettings.tiny());
        cluster.history(0).needsConfirmations = true;
        cluster.lead("a");
        cluster.awaitAgreement();
        cluster.machine("c").losePower();
        cluster.write(0, 300, 1000);
        cluster.world.runFor(10_000);

        cluster.drop((_, message) -> !message.entries().isEmpty());
        var _ = cluster.propose("a", 0, 10);
        cluster.world.runFor(50);
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.world.runFor(50);
        cluster.drop((_, message) -> hasConfirmation(message));
        cluster.world.runFor(2_000);
        assertThat(cluster.history(0).size()).as("values applied").isEqualTo(300);

        List.of("a", "b").forEach(node -> cluster.machine(node).kill());
        cluster.drive("b").wipe();
        cluster.drop((_, _) -> false);
        TestCluster.ABC.forEach(cluster::start);

        cluster.write(1);
        cluster.awaitAgreement();
        assertThat(cluster.history(0).size()).isEqualTo(302);
    }

    @Test
    void itDoesNotKeepTheSharedLogFromShrinking() {
        var settings = ReplicationSettings.tiny();
        var cluster = new TestCluster(1, 5, 2, settings);
        cluster.history(0).needsConfirmations = true;
        cluster.move(1, List.of("a", "d", "e"));
        cluster.lead("a");
        cluster.write(70);
        cluster.awaitAgreement();
        cluster.drop((_, message) -> hasConfirmation(message));
        var _ = cluster.propose("a", 0, 1000);
        cluster.world.runFor(100);
        List.of("b", "c").forEach(node -> cluster.machine(node).kill());
        cluster.drop((_, _) -> false);

        cluster.write(1, 2000, 1000);
        cluster.world.runFor(2000);

        assertThat(cluster.drive("a").usedBytes()).isLessThan(2 * settings.logBytesMax());
        cluster.machine("a").kill();
        List.of("a", "c").forEach(cluster::start);
        cluster.write(1);
        assertThat(cluster.history(0).size()).isEqualTo(72);
    }

    private static boolean hasConfirmation(Message message) {
        return message.entries().stream().anyMatch(entry -> entry.kind() == Entry.Kind.CONFIRMATION);
    }
}

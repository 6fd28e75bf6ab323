package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All replicas are sound and answer one another, so none of them knows of a cause. */
class LeaderlessTest {
    private final BareCluster cluster = new BareCluster(1).up(3);

    @ParameterizedTest
    @CsvSource({"1, shard 1", "0, the control group"})
    void aGroupThatElectsNobodyIsListedAsStalledUntilItDoes(int group, String name) {
        cluster.world.network().setFilter(sent -> {
            Envelope envelope = sent.lane() == Network.Lane.REPLICATION ? Envelope.decode(sent.bytes()) : null;
            return envelope == null
                    || envelope.group() != group
                    || !(envelope.message() instanceof Message.Raft || envelope.message() instanceof Message.Probe);
        });
        cluster.world.runFor(8_000);
        assertThat(stalls()).isEmpty();

        cluster.world.runFor(7_000);
        assertThat(stalls()).isNotEmpty().allMatch(text -> text.contains("seconds in " + name + "."));

        cluster.world.network().setFilter(_ -> true);
        cluster.world.runFor(5_000);
        assertThat(stalls()).isEmpty();
    }

    private List<String> stalls() {
        return cluster.ask("n0", Administration::cluster).problems().stream()
                .filter(listed -> listed.problem().kind().equals("stalled_shard"))
                .map(listed -> listed.problem().message())
                .toList();
    }
}

package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message.CheckpointChunk;
import io.idgraph.simulated.NetworkConditions;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wiped replica fetches a checkpoint of many frames. */
class DistantCopyTest {
    private static final int ONE_WAY_MICROS = 20_000;

    private final Map<Long, Integer> sendsByOffset = new HashMap<>();
    private final LongSummaryStatistics sentAtMillis = new LongSummaryStatistics();

    @Test
    void theFramesDoNotEachWaitForARoundTripAndNoneIsSentTwice() {
        copy(1, new NetworkConditions(ONE_WAY_MICROS, ONE_WAY_MICROS, 0, 0, 0, 0));

        assertThat(sendsByOffset.values()).hasSizeGreaterThan(4).containsOnly(1);
        assertThat(sentAtMillis.getMax() - sentAtMillis.getMin()).isLessThan(2 * ONE_WAY_MICROS / 1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void theCopyIsRightThoughFramesAreLostRepeatedAndOvertaken(long seed) {
        copy(seed, new NetworkConditions(200, 10_000, 0.1, 0.1, 0.1, 300));
    }

    private void copy(long seed, NetworkConditions conditions) {
        var cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        cluster.write(0, 12_000, 0);
        cluster.lead("a");
        cluster.world.runFor(10_000);
        cluster.machine("c").kill();
        cluster.drive("c").wipe();
        cluster.drop((_, message) -> {
            if (message instanceof CheckpointChunk chunk && chunk.offset() > 0) {
                sendsByOffset.merge(chunk.offset(), 1, Integer::sum);
                sentAtMillis.accept(cluster.world.millis());
            }
            return false;
        });
        cluster.world.network().setConditions(conditions);

        cluster.start("c");

        cluster.awaitAgreement();
        List.of("a", "b").forEach(node -> cluster.awaitSameValues(node, "c"));
    }
}

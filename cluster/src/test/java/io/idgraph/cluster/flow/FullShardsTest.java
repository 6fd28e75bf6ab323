package io.idgraph.cluster.flow;

import static io.idgraph.cluster.flow.FlowModel.COLLECTOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.flow.FlowModel.Counts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow control beside shards that refuse at once, and so are never late. */
class FullShardsTest {
    private final FlowModel model = new FlowModel(Long.getLong("seed", 1));

    @AfterEach
    void allCreditReturns() {
        model.run(30);
        assertThat(model.door.heldBytes()).isZero();
        assertThat(model.credit.heldBytes()).isZero();
    }

    @Test
    void oneDelaysNoOthers() {
        model.fullShards = 1;
        Counts full = model.offer(35, 20).run(20);
        assertThat(full.refused + full.handedBack()).isZero();
        assertThat(full.longestAtDoor(COLLECTOR)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 50, 150})
    void theyLetNoFloodThroughToTheOthers(int rate) {
        model.requestsPerSecond = rate;
        model.fullShards = 2;
        model.offer(5 * rate, 10).run(10);
        Counts flood = model.offer(5 * rate, 10).run(10);
        assertThat(flood.longestInCluster).isLessThan(Math.max(700, 25_000 / rate));
        assertThat(flood.savedRequests()).isGreaterThanOrEqualTo(rate * 10 * 90 / 100);
    }
}

package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.MalformedException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchFuzzTest {
    private static final String UUID = "device:123e4567-e89b-42d3-a456-426614174000";
    private static final List<byte[]> SAMPLES = List.of(
                    link(5, "login:Zoë", "email:ada@example.com", "phone:+14155552671", "crm_id:00ff", UUID),
                    link(Long.MIN_VALUE, "login:b", "cookie:" + "long".repeat(40), UUID),
                    link(Long.MAX_VALUE, "login:b", "cookie:abc"),
                    operator(Op.UNLINK, "u-1", 7, "login:Zoë", "email:ada@example.com", UUID),
                    operator(Op.RELEASE, "00ff", 0, "login:b", "crm_id:00ff"),
                    operator(Op.RETRY, "R", 0, "login:b", UUID),
                    operator(Op.BLOCK, "b", 0, UUID),
                    operator(Op.UNBLOCK, "b", 0, UUID))
            .stream()
            .map(event ->
                    EventBatch.of(List.of(event, link(6, "cookie:abc", UUID))).toBytes())
            .toList();

    @Test
    void theRulesRunEveryBatchThatPassesTheCheck() {
        SAMPLES.forEach(sample -> EventBatch.of(sample).check());
        var random = new SplittableRandom(1);
        var mutator = new Mutator(random);
        var memory = new Memory();
        int passed = 0;
        for (int tenant = 0; tenant < 20 * Mutator.EFFORT; tenant++) {
            var keys = new Keys(tenant);
            try (var home = new Home(keys, memory);
                    var slice = new Slice(keys, memory)) {
                for (int i = 0; i < 2_000; i++) {
                    var batch = EventBatch.of(mutator.mutate(SAMPLES.get(random.nextInt(SAMPLES.size()))));
                    if (passes(batch)) {
                        passed++;
                        assertThat(Rules.decide(home, slice, batch, 0, Long.MAX_VALUE)
                                        .eventCount())
                                .isEqualTo(batch.count());
                        assertThat(batch.events().toString()).isNotEmpty();
                    }
                }
            }
        }
        assertThat(passed).isGreaterThan(2_000);
    }

    private static boolean passes(EventBatch batch) {
        try {
            batch.check();
            return true;
        } catch (MalformedException refused) {
            return false;
        }
    }
}

package io.idgraph.graph.epoch;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShatteredStarTest {
    private static final int MEMBERS = 4000;
    private static final int PART_BYTES = 4 << 10;
    private static final String HUB = "device:" + "~".repeat(500);

    @Test
    void theWritesOfOneBlockLeaveTheHeap() {
        SpreadTenant tenant = new SpreadTenant(new Keys(1), new Random(1));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(PolicyChange.PROFILE_SIZE_MAX));
        tenant.submit(List.of(EventBatch.of(IntStream.range(0, MEMBERS)
                .mapToObj(i -> link(1, HUB, "cookie:" + "~".repeat(500) + i))
                .toList())));
        EpochPlan plan = tenant.draft(List.of(EventBatch.of(List.of(event(Op.BLOCK, "b", 2, HUB)))))
                .plan();

        try (EpochRun run = new EpochRun(tenant.home, tenant.placement, tenant.memory, plan, PART_BYTES)) {
            run.step(Long.MAX_VALUE, (_, _, _) -> {});

            assertThat(run.outgrewHeap()).isTrue();
            assertThat(run.writeSets().values()).noneMatch(ByteReader::hasMore);
            assertThat(run.overflows().keySet()).isEqualTo(run.writeSets().keySet());
        }
    }
}

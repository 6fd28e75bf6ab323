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
import org.junitpioneer.jupiter.ExpectedToFail;

class ShatteredStarTest {
    private static final int MEMBERS = 2000;
    /** Half of a node's heap is for tenants, and a write set is held more than once. */
    private static final long WRITE_SET_BYTES_MAX = 128 << 20;

    @Test
    @ExpectedToFail(value = "an epoch holds all of an event's writes at once", withExceptions = AssertionError.class)
    void theWritesOfOneBlockWouldFitTheHeapAtTheLargestProfileSize() {
        SpreadTenant tenant = new SpreadTenant(new Keys(1), new Random(1));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(PolicyChange.PROFILE_SIZE_MAX));
        tenant.submit(List.of(EventBatch.of(IntStream.range(0, MEMBERS)
                .mapToObj(i -> link(1, "device:hub", "cookie:" + "~".repeat(500) + i))
                .toList())));
        EpochPlan plan = tenant.draft(List.of(EventBatch.of(List.of(event(Op.BLOCK, "b", 2, "device:hub")))))
                .plan();

        try (EpochRun run = new EpochRun(tenant.home, tenant.placement, tenant.memory, plan)) {
            run.step(Long.MAX_VALUE, (_, _, _) -> {});

            long bytes = run.writeSets().values().stream()
                    .mapToLong(ByteReader::remaining)
                    .sum();
            assertThat(bytes / MEMBERS * PolicyChange.PROFILE_SIZE_MAX).isLessThan(WRITE_SET_BYTES_MAX);
        }
    }
}

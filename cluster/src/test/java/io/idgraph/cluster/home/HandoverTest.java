package io.idgraph.cluster.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.rules.Home;
import io.idgraph.graph.rules.PolicyChange;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.replication.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandoverTest {
    private final Memory memory = new Memory();
    private final Home home = new Home(new Keys(1), memory);
    private final Slice slice = new Slice(home.keys(), memory);

    @Test
    void aHomeStaysIfOneOfItsProfilesWouldNotFitInAnEntry() {
        home.changePolicy(new PolicyChange(PolicyChange.MAX_PROFILE_SIZE, null, null, false, null, null));

        growProfile(0, 10_000);
        assertThat(largestChunk()).isLessThan(Group.ENTRY_BYTES_MAX);
        assertThat(Handover.canSend(home)).isTrue();

        growProfile(10_000, 70_000);
        assertThat(largestChunk()).isGreaterThan(Group.ENTRY_BYTES_MAX);
        assertThat(Handover.canSend(home)).isFalse();
    }

    private void growProfile(int from, int to) {
        var links = new EventBatch.Builder();
        for (int i = from; i < to; i++) {
            links.add(Op.LINK, null, 1, List.of(Identifier.of("login:a"), Identifier.of("crm:" + i + "X".repeat(500))));
        }
        Rules.decide(home, slice, links.build(), 0, null, Long.MAX_VALUE);
    }

    private int largestChunk() {
        int largest = 0;
        try (Scan scan = home.scan()) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                largest = Math.max(largest, chunk.length);
            }
        }
        return largest;
    }
}

package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.replication.StateMachine.Snapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A {@link LoneShard}'s disk stands still until it is let catch up. From 32 MiB the loop would write history itself. */
class AwaitingDiskTest {
    private static final int TENANT = 1;
    private static final long ON_LOOP_BYTES = 32 << 20;
    private static final EventBatch EVENTS = EventBatch.of(IntStream.range(0, 200)
            .mapToObj(i -> new Event(Op.LINK, "e" + i, 1, List.of(Identifier.of("cookie:" + i + "~".repeat(480)))))
            .toList());

    private final LoneShard replica = new LoneShard(ShardSettings.defaults());

    @Test
    void aReplicaThatIsBehindTakesNoMoreEntriesBeforeItWouldHaveToRunThem() {
        replica.create(TENANT);
        long taken = 0;
        for (; !replica.shard.awaitsDisk() && taken < WriteLimits.NODE_BYTES; taken += EVENTS.byteSize()) {
            assertThat(replica.commit(replica.entryOf(TENANT, EVENTS))).isNotCompletedExceptionally();
            while (replica.takeTurn()) {}
        }
        assertThat(taken).isBetween(WriteLimits.NODE_BYTES / 2L, WriteLimits.NODE_BYTES - 1L);

        replica.letDiskCatchUp();
        assertThat(replica.shard.awaitsDisk()).isFalse();
    }

    @Test
    void oneThatLoadsTakesNoMoreChunks() {
        replica.create(TENANT);
        for (long bytes = 0; bytes < ON_LOOP_BYTES; bytes += EVENTS.byteSize()) {
            replica.run(replica.entryOf(TENANT, EVENTS));
            replica.letDiskCatchUp();
        }
        var other = new LoneShard(ShardSettings.defaults());
        Shard loading = other.unstarted();
        Snapshot snapshot = replica.shard.snapshot();
        long unwritten = 0;
        for (byte[] chunk; (chunk = snapshot.next()) != null; replica.letDiskCatchUp()) {
            if (loading.awaitsDisk()) {
                other.letDiskCatchUp();
                unwritten = 0;
            }
            if (!Snapshot.isNotYet(chunk)) {
                loading.restore(chunk);
                unwritten += chunk.length;
            }
            assertThat(unwritten).isLessThan(ON_LOOP_BYTES / 2);
        }
        snapshot.close();
        assertThat(loading.histories().log().lastPosition(TENANT))
                .isEqualTo(replica.shard.histories().log().lastPosition(TENANT));
    }
}

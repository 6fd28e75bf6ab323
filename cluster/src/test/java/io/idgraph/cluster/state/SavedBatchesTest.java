package io.idgraph.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedBatchesTest {
    @Test
    void anyWriteSetDropsADraftOnceNoEpochCanTakeIt() {
        var lane = new SavedBatches((_, _) -> {});
        var slice = new SliceReplica(
                new World(1).addMachine("m").start().loop(), new Slice(new Keys(1), new Memory()), lane);
        lane.add(new SavedBatches.Entry(7, 5, List.of()));
        long lastEpochThatMayTakeIt = 5 + SavedBatches.MISSED_EPOCHS_MAX + 1;

        slice.take(lastEpochThatMayTakeIt - 1, emptyAfter(0));
        assertThat(lane.isEmpty()).isFalse();
        slice.take(lastEpochThatMayTakeIt, emptyAfter(slice.epoch()));
        assertThat(lane.isEmpty()).isTrue();
    }

    private static WriteSet emptyAfter(long epoch) {
        return new WriteSet(1, false, epoch, null, null, new ByteReader(new byte[0]));
    }
}

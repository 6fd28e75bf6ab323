package io.idgraph.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotsTest {
    @Test
    void cutsOnlyTheChunksThatAreTooLarge() {
        Snapshot whole = Snapshots.concat(List.of(chunk(1, 2, 3, 4, 5), chunk(6, 7)));

        Snapshot cut = Snapshots.cut(whole, 2, new ByteWriter().u8(99));

        assertThat(cut.next()).containsExactly(99, 0, 1, 2);
        assertThat(cut.next()).containsExactly(99, 0, 3, 4);
        assertThat(cut.next()).containsExactly(99, 1, 5);
        assertThat(cut.next()).containsExactly(6, 7);
        assertThat(cut.next()).isNull();
    }

    private static Snapshot chunk(int... bytes) {
        var out = new ByteWriter();
        for (int value : bytes) {
            out.u8(value);
        }
        return Snapshots.of(out);
    }
}

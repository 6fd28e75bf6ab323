package io.idgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.wire.ByteWriter;
import org.junit.jupiter.api.Test;

class RedeliveriesTest {
    private final Redeliveries redeliveries = new Redeliveries();

    @Test
    void anEarlierErasureCountsUntilItsLastEntryIsGone() {
        redeliveries.add(5, 10);
        redeliveries.add(3, 11);
        redeliveries.add(4, 11);
        redeliveries.add(7, 12);
        assertThat(redeliveries.firstErasureAfter(10)).isEqualTo(3);
        assertThat(redeliveries.firstErasureAfter(11)).isEqualTo(7);
        assertThat(redeliveries.firstErasureAfter(12)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void manyStaySmallAndErrOnlyALittleAndOnTheSafeSide() {
        int end = 200_000;
        for (int erasure = 1; erasure < end; erasure += 2) {
            redeliveries.add(erasure, erasure + 1L);
        }
        var saved = new ByteWriter().add(redeliveries::writeTo);
        assertThat(saved.reader().count()).isEqualTo(Redeliveries.STEPS_MAX);
        var loaded = new Redeliveries();
        loaded.restore(saved.reader());
        for (long position = 0; position < end; position += 2) {
            assertThat(loaded.firstErasureAfter(position)).isBetween(position - (end - position) / 8, position + 1);
        }
    }
}

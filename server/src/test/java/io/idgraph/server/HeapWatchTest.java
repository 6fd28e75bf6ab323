package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapWatchTest {
    private long tableMebibytes;
    private long heapMebibytes = 96;
    private long liveMebibytes = 96;
    private int collections;

    private final HeapWatch watch =
            new HeapWatch(4096L << 20, () -> tableMebibytes << 20, () -> heapMebibytes << 20, () -> {
                collections++;
                heapMebibytes = liveMebibytes;
            });

    @Test
    void garbageIsLeftAloneUntilTheTablesNeedItsRoom() {
        heapMebibytes = 1000;
        tableMebibytes = 800;
        watch.run();
        assertThat(collections).isZero();

        tableMebibytes = 3000;
        watch.run();
        assertThat(collections).isOne();
    }

    @Test
    void aBulkLoadDoesNotLetItsGarbagePileUp() {
        while (tableMebibytes < 1500) {
            tableMebibytes += 30;
            heapMebibytes += 10;
            watch.run();
            assertThat(heapMebibytes).isLessThanOrEqualTo(liveMebibytes + 180);
        }
        assertThat(collections).isEqualTo(2);
    }

    @Test
    void theStateOfNewTenantsIsNotTakenForGarbage() {
        heapMebibytes = 250;
        tableMebibytes = 300;
        watch.run();

        assertThat(collections).isZero();
    }

    @Test
    void aHeapThatDoesNotShrinkIsNotCollectedAgainAndAgain() {
        heapMebibytes = 1000;
        liveMebibytes = 1000;
        tableMebibytes = 3000;
        for (int i = 0; i < 20; i++) {
            watch.run();
        }
        assertThat(collections).isOne();
    }
}

package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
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
    void aHeapThatWasGrownAtTheStartIsShrunkOnceTheTablesNeedItsRoom() {
        long[] tables = {5L << 30};
        long[] grown = {2L << 30};
        var early = new HeapWatch(8L << 30, () -> tables[0], () -> grown[0], () -> grown[0] = 1L << 30);
        early.countGrowthFrom(1L << 30);

        early.run();
        assertThat(grown[0]).isEqualTo(2L << 30);

        tables[0] = 6L << 30;
        early.run();
        assertThat(grown[0]).isEqualTo(1L << 30);
    }

    @Test
    void garbageIsLeftAloneUntilTheTablesNeedItsRoom() {
        heapMebibytes = 1000;
        tableMebibytes = 2000;
        watch.run();
        assertThat(collections).isZero();

        tableMebibytes = 3000;
        watch.run();
        assertThat(collections).isOne();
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

    @Test
    void whatDiesLaterIsCollectedThoughTheHeapGrowsNoMore() {
        heapMebibytes = 1000;
        liveMebibytes = 1000;
        tableMebibytes = 3000;
        for (int i = 0; i < 2_000; i++) {
            watch.run();
        }
        liveMebibytes = 96;
        for (int i = 0; i < 2_000; i++) {
            watch.run();
        }

        assertThat(heapMebibytes).isEqualTo(96);
        assertThat(collections).isLessThanOrEqualTo(5);
    }

    @Test
    void itLooksMoreOftenAsTheRoomShrinks() {
        assertThat(watch.restMillis()).isEqualTo(500);

        tableMebibytes = 3000;
        assertThat(watch.restMillis()).isEqualTo(100);

        tableMebibytes = 3600;
        assertThat(watch.restMillis()).isEqualTo(20);
    }

    @Test
    void garbageIsCollectedWithoutTheLoop() {
        var collected = new CompletableFuture<Void>();
        var looks = new AtomicInteger();
        // Twenty looks in ten seconds leave half a second for each.
        LongSupplier heap = () -> (looks.getAndIncrement() <= 20 ? 96L : 1000L) << 20;
        try (var ofFullNode = new HeapWatch(4096L << 20, () -> 3000L << 20, heap, () -> collected.complete(null))) {
            ofFullNode.start();

            assertThat(collected).succeedsWithin(Duration.ofSeconds(10));
        }
    }
}

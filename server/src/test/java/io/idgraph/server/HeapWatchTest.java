package io.idgraph.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.system.SystemLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "the watch is a timer on the loop", withExceptions = AssertionError.class)
    void garbageIsCollectedWhileTheLoopStandsStill() {
        var collected = new CompletableFuture<Void>();
        var goOn = new CompletableFuture<Void>();
        var ofFullNode = new HeapWatch(
                4096L << 20, () -> 3000L << 20, () -> heapMebibytes << 20, () -> collected.complete(null));
        heapMebibytes = 1000;

        try (var loop = new SystemLoop()) {
            loop.execute(goOn::join);
            ofFullNode.startOn(loop);
            try {
                assertThat(collected).succeedsWithin(Duration.ofMillis(500));
            } finally {
                goOn.complete(null);
            }
        }
    }
}

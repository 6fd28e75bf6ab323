package io.idgraph.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.system.SystemLoop;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoopBridgeTest {
    @AutoClose
    private final SystemLoop loop = new SystemLoop(Throwable::printStackTrace);

    @Test
    void aLateCallFromTheThreadThatAConnectionHasLeftStillRunsOnTheLoop() {
        var bridge = new LoopBridge(loop.eventLoop(), loop, true);

        var ranOnLoop = bridge.call(() -> completedFuture(loop.eventLoop().inEventLoop()));

        assertThat(ranOnLoop.join()).isTrue();
    }
}

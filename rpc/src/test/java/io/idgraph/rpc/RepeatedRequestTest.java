package io.idgraph.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Platform;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RepeatedRequestTest {
    @Test
    void aRequestThatTheNetworkRepeatsRunsOnce() {
        var world = new World(1);
        world.network().setConditions(new NetworkConditions(200, 1_000, 0, 1, 0, 100));
        Platform a = world.addMachine("a").start();
        Platform b = world.addMachine("b").start();
        var runs = new AtomicInteger();
        new Calls(b).serve(Method.WRITE_EVENTS, (_, _) -> {
            runs.incrementAndGet();
            return CompletableFuture.completedFuture(new ByteWriter());
        });

        new Calls(a).call("b", Method.WRITE_EVENTS, new ByteWriter(), 1_000);
        world.runFor(1_000);

        assertThat(runs).hasValue(1);
    }
}

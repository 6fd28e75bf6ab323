package io.idgraph.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Platform;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExpiringRequestTest {
    private final World world = new World(1);
    private final Platform sender = world.addMachine("a").start();
    private final Calls calls = new Calls(sender);
    private final Machine receiver = world.addMachine("b");
    private int runs;

    ExpiringRequestTest() {
        startReceiver();
    }

    @Test
    void aRequestThatLayAtAPausedNodeDoesNotRun() {
        world.await(write(), 1_000);
        receiver.pause();

        CompletableFuture<ByteReader> late = write();
        world.runFor(1_001);
        receiver.resume();
        world.runFor(1_000);

        assertThat(late).isCompletedExceptionally();
        assertThat(runs).isEqualTo(1);
    }

    @Test
    void norDoesOneThatLayAtAPausedRelay() {
        Machine relay = world.addMachine("relay");
        Platform between = relay.start();
        new Detours(between.loop(), new Calls(between));
        var detours = new Detours(sender.loop(), calls);
        world.network().cut("a", "b");
        detours.suspect("b", "relay");
        world.runFor(700);
        world.await(detours.call("b", Method.WRITE_EVENTS, new ByteWriter(), 1_000), 1_000);
        relay.pause();

        CompletableFuture<ByteReader> late = detours.call("b", Method.WRITE_EVENTS, new ByteWriter(), 1_000);
        world.runFor(900);
        receiver.pause();
        relay.resume();
        world.runFor(101);
        receiver.resume();
        world.runFor(1_000);

        assertThat(late).isCompletedExceptionally();
        assertThat(runs).isEqualTo(1);
    }

    @Test
    void aNodeWhoseClockIsUnknownOrLongUnseenOrNewIsCalledAllTheSame() {
        world.await(write(), 100);
        world.runFor(3_600_000);
        world.await(write(), 100);
        receiver.kill();
        world.runFor(1_000);
        startReceiver();
        world.await(write(), 100);

        assertThat(runs).isEqualTo(3);
    }

    private void startReceiver() {
        Platform platform = receiver.start();
        var served = new Calls(platform);
        new Detours(platform.loop(), served);
        served.serve(Method.WRITE_EVENTS, (_, _) -> {
            runs++;
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    private CompletableFuture<ByteReader> write() {
        return calls.call("b", Method.WRITE_EVENTS, new ByteWriter(), 1_000);
    }
}

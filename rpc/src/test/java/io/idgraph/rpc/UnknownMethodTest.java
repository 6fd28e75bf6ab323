package io.idgraph.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Platform;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import org.junit.jupiter.api.Test;

class UnknownMethodTest {
    @Test
    void aMethodOfALaterReleaseIsRefusedAtOnce() {
        var world = new World(1);
        Platform a = world.addMachine("a").start();
        var _ = new Calls(world.addMachine("b").start());
        world.network().setFilter(sent -> {
            byte[] bytes = sent.bytes().clone();
            if (!sent.from().equals("a") || bytes[bytes.length - 1] != Method.PING.ordinal()) {
                return true;
            }
            bytes[bytes.length - 1] = (byte) Method.values().length;
            a.network().send("b", sent.lane(), bytes);
            return false;
        });

        ServiceException refusal = world.await(
                new Calls(a)
                        .call("b", Method.PING, new ByteWriter(), 5_000)
                        .handle((_, thrown) -> ServiceException.of(thrown)),
                100);

        assertThat(refusal.failure()).isEqualTo(Failure.INVALID);
        assertThat(refusal).hasMessageContaining("b runs a release that does not know the method");
    }
}

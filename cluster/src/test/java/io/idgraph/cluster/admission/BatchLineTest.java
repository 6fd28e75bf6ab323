package io.idgraph.cluster.admission;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.shard.WriteLimits;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchLineTest {
    private final World world = new World(1);
    private final BatchLine line = new BatchLine(world.addMachine("n0").start().loop());

    @Test
    void aShardRefusesBatchesWhileOldOnesWait() {
        var first = add(1 << 20);
        world.runFor(WriteLimits.QUEUE_MILLIS / 2);
        assertThatCode(line::requireRoom).doesNotThrowAnyException();
        world.runFor(WriteLimits.QUEUE_MILLIS);
        assertThatThrownBy(line::requireRoom).isInstanceOf(ServiceException.class);

        first.completeExceptionally(ServiceException.tryOtherNode());
        assertThatCode(line::requireRoom).doesNotThrowAnyException();
    }

    @Test
    void aBatchThatWaitsForOneTenantKeepsNoOthersOut() {
        var _ = add(1 << 20);
        add(1 << 20).complete(true);
        world.runFor(2 * WriteLimits.QUEUE_MILLIS);
        assertThatCode(line::requireRoom).doesNotThrowAnyException();
    }

    @Test
    void aTrickleWaitsOutAStall() {
        var _ = add(1_000);
        world.runFor(2 * WriteLimits.QUEUE_MILLIS);
        assertThatCode(line::requireRoom).doesNotThrowAnyException();
    }

    private CompletableFuture<Boolean> add(int bytes) {
        return line.add(bytes, new CompletableFuture<>());
    }
}

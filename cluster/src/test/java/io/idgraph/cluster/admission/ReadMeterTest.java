package io.idgraph.cluster.admission;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadMeterTest {
    private static final int TENANT = 1;

    private final World world = new World(1);
    private final ReadMeter meter = new ReadMeter(world.addMachine("n0").start().loop());
    private final ByteWriter longReply = new ByteWriter().raw(new byte[4 << 20]);

    @Test
    void longReadsThatWaitedForOneStateDoNotAllRunWhenItComes() {
        var state = new CompletableFuture<String>();
        List<CompletableFuture<ByteWriter>> reads = Stream.generate(
                        () -> meter.runInTurn(TENANT, () -> state, _ -> longReply))
                .limit(20)
                .toList();

        state.complete("caught up");

        assertThat(reads.stream().filter(CompletableFuture::isDone)).hasSize(1);
        world.await(Futures.all(reads), 3_000);
    }

    @Test
    void aTenantWhoseReadsWaitForTheDiskCanBeginNoMoreButItsNeighbourCan() {
        var fromDisk = new CompletableFuture<ByteWriter>();
        for (int i = 0; i < 4; i++) {
            assertThat(meter.runInSteps(TENANT, _ -> fromDisk)).isNotDone();
        }

        assertThatThrownBy(() -> meter.runInSteps(TENANT, _ -> fromDisk)).isInstanceOf(ServiceException.class);
        assertThat(meter.runInSteps(TENANT + 1, _ -> completedFuture(longReply)))
                .isCompleted();
        fromDisk.complete(new ByteWriter());
        assertThat(meter.runInSteps(TENANT, _ -> fromDisk)).isCompleted();
    }
}

package io.idgraph.cluster.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RestartedGatewayTest {
    private final World world = new World(1);
    private final Machine machine = world.addMachine("gateway");
    private final Receipts receipts = new Receipts(new RecentResults());

    @ParameterizedTest
    @ValueSource(ints = {700, 1_000, 1_500})
    void aReceiptOutlastsItsCallWhileItsNodeKeepsRestarting(int millisPerStart) {
        assertReceiptOutlastsStartsEvery(millisPerStart);
    }

    private void assertReceiptOutlastsStartsEvery(int millisPerStart) {
        RequestId first = startAndWrite();
        for (int millis = millisPerStart; millis <= 7_000; millis += millisPerStart) {
            world.runFor(millisPerStart);
            startAndWrite();
        }

        assertThat(receipts.savedEvents(first)).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "lives are forgotten by their number, and not their age",
            withExceptions = AssertionError.class)
    void andWhileItStartsFourTimesInTwoSeconds() {
        assertReceiptOutlastsStartsEvery(100);
    }

    @Test
    @ExpectedToFail(
            value = "lives are forgotten by their number, and not their age",
            withExceptions = AssertionError.class)
    void andWhileThousandsOfOtherLoopsWrite() {
        RequestId first = startAndWrite();

        for (int loop = 0; loop < 5_000; loop++) {
            receipts.file(List.of(new RequestPart(new RequestId(loop, loop, 0, 0), 0, 1)), List.of());
        }

        assertThat(receipts.savedEvents(first)).isOne();
    }

    private RequestId startAndWrite() {
        RequestId id = new RequestIds(machine.start().loop(), machine.name())
                .open(CompletableFuture::completedFuture)
                .join();
        receipts.file(List.of(new RequestPart(id, 0, 1)), List.of());
        machine.kill();
        return id;
    }
}

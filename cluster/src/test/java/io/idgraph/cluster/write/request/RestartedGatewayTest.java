package io.idgraph.cluster.write.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Loop;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartedGatewayTest {
    private final World world = new World(1);
    private final Machine machine = world.addMachine("gateway");
    private final Receipts receipts = new Receipts(new RecentResults());
    private boolean isDated = true;

    @ParameterizedTest
    @CsvSource({"700, false", "1000, false", "1500, false", "700, true", "1000, true", "1500, true"})
    void aReceiptOutlastsItsCallWhileItsNodeKeepsRestarting(int millisPerStart, boolean hasDates) {
        isDated = hasDates;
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
    void andWhileItStartsFourTimesInTwoSeconds() {
        assertReceiptOutlastsStartsEvery(100);
    }

    @Test
    void andWhileThousandsOfOtherLoopsWrite() {
        RequestId first = startAndWrite();

        for (int loop = 0; loop < 5_000; loop++) {
            receipts.file(List.of(new RequestPart(new RequestId(loop, loop, 0, 0), 0, 1)), List.of());
        }

        assertThat(receipts.savedEvents(first)).isOne();
    }

    @Test
    void aCrowdOfLivesIsForgottenOnceTheirCallsHaveEnded() {
        List<RequestId> crowd = Stream.generate(this::startAndWrite).limit(50).toList();
        var restored = new Receipts(new RecentResults());
        restored.restore(new ByteWriter().add(receipts::writeTo).reader());

        world.runFor(80_000);
        restored.file(List.of(new RequestPart(startAndWrite(), 0, 1)), List.of());

        assertThat(List.of(receipts, restored))
                .allSatisfy(replica -> assertThat(crowd)
                        .filteredOn(id -> replica.savedEvents(id) > 0)
                        .isEqualTo(crowd.subList(47, 50)));
    }

    private RequestId startAndWrite() {
        Loop loop = machine.start().loop();
        RequestId id = new RequestIds(loop, machine.name(), () -> isDated ? loop.wallMillis() : 0)
                .open(CompletableFuture::completedFuture)
                .join();
        receipts.file(List.of(new RequestPart(id, 0, 1)), List.of());
        machine.kill();
        return id;
    }
}

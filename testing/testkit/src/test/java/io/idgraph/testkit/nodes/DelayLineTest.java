package io.idgraph.testkit.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DelayLineTest {
    private static final Duration DELAY = Duration.ofMillis(200);
    private static final int WRITES = 1000;

    /** One at a time, they would take 200 seconds. */
    @Test
    @Timeout(100)
    void writesArriveLateInOrderAndTravelTogether() throws IOException {
        var sent = new ByteArrayOutputStream();
        var arrived = new ByteArrayOutputStream();
        long began = System.nanoTime();
        try (var line = new DelayLine(arrived, DELAY)) {
            for (int i = 0; i < WRITES; i++) {
                line.write(i);
                sent.write(i);
            }
        }
        assertThat(System.nanoTime() - began).isGreaterThanOrEqualTo(DELAY.toNanos());
        assertThat(arrived.toByteArray()).isEqualTo(sent.toByteArray());
    }
}

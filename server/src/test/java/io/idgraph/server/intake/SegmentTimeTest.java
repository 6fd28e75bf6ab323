package io.idgraph.server.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SegmentTimeTest {
    private static final long RECEIVED = 1_800_000_000_000L;

    @Test
    void aClockAboutADayFastGivesOneTimeOnEveryDelivery() {
        long device = RECEIVED + Duration.ofHours(24).toMillis() + 1_000;

        for (long receivedAt : new long[] {RECEIVED, RECEIVED + 60_000}) {
            assertThat(SegmentTime.of(receivedAt, device, device, receivedAt).own())
                    .isEqualTo(device);
        }
    }
}

package io.idgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.http.Standstills.Standstill;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandstillsTest {
    private long now;
    private final Standstills standstills = new Standstills(() -> now);

    @ParameterizedTest
    @CsvSource({"5, 10005", "600, 5000"})
    void oneContinuesTheLastIfItsBacklogIsStillUnread(long between, long sinceStart) {
        for (long gap : new long[] {5_000, between, 5_000}) {
            now += gap;
            standstills.pulse();
        }

        assertThat(standstills.last()).isEqualTo(new Standstill(sinceStart, 0));
    }
}

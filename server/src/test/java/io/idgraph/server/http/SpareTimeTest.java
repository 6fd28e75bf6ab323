package io.idgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpareTimeTest {
    private long now;
    private long cpu;
    private int requests;
    private final SpareTime spareTime = new SpareTime(() -> now, () -> cpu, () -> requests);

    @Test
    void aFloodEndsItAtOnceAndForAWhile() {
        assertThat(spareTime.isLeft()).isTrue();

        requests = SpareTime.REQUESTS_MAX;
        assertThat(spareTime.isLeft()).isFalse();
        requests = 0;

        assertThat(isLeftAfter(SpareTime.REST_NANOS / 2, 0)).isFalse();
        assertThat(isLeftAfter(SpareTime.REST_NANOS, 0)).isTrue();
    }

    @Test
    void aBusyLoopGetsRequestsBackOnlyWhenItHasRoomForThem() {
        assertThat(isLeftAfter(2 * SpareTime.REST_NANOS, 0.8)).isTrue();
        assertThat(isLeftAfter(SpareTime.WINDOW_NANOS, 0.95)).isFalse();
        assertThat(isLeftAfter(5 * SpareTime.REST_NANOS, 0.7)).isFalse();
        assertThat(isLeftAfter(2 * SpareTime.REST_NANOS, 0.4)).isTrue();
    }

    private boolean isLeftAfter(long nanos, double shareOfCore) {
        boolean isLeft = false;
        for (long end = now + nanos; now < end; ) {
            now += SpareTime.WINDOW_NANOS;
            cpu += (long) (shareOfCore * SpareTime.WINDOW_NANOS);
            isLeft = spareTime.isLeft();
        }
        return isLeft;
    }
}

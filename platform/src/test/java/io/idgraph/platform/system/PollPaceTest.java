package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPaceTest {
    private static final long INTERVAL_NANOS = 2_000_000;
    private static final int WINDOWS_PER_MINUTE = 240;

    private PollPace pace = new PollPace(INTERVAL_NANOS, 0);
    private int lookupsPerPoll = 1;
    private int percentNeedingOthers;
    private long now;

    @Test
    void aSteadyStreamOfLookupsIsPacedNearlyAllTheTime() {
        assertThat(pacedWindowsInAMinute(2_000, 2_000)).isGreaterThan(230);
    }

    @Test
    void lookupsThatWouldNotShareAPollAreNeverHeld() {
        assertThat(pacedWindowsInAMinute(800, 800)).isZero();
    }

    @Test
    void clientsThatWaitForEachAnswerAreSeldomHeld() {
        assertThat(pacedWindowsInAMinute(60_000, 32_000)).isLessThanOrEqualTo(6);
        assertThat(pacedWindowsInAMinute(60_000, 32_000)).isLessThanOrEqualTo(1);
    }

    @Test
    void suchClientsAreNoticedWhenTheyJoinASteadyStream() {
        pacedWindowsInAMinute(2_000, 2_000);

        assertThat(pacedWindowsInAMinute(20_000, 2_500)).isLessThan(50);
    }

    @Test
    void lookupsThatComeInCrowdsAreNeverHeld() {
        lookupsPerPoll = 30;

        assertThat(pacedWindowsInAMinute(36_000, 32_000)).isZero();
    }

    @Test
    void thePaceEndsOnceManyLookupsNeedOtherNodes() {
        percentNeedingOthers = 2;
        assertThat(pacedWindowsInAMinute(2_000, 2_000)).isGreaterThan(230);

        percentNeedingOthers = 10;
        assertThat(pacedWindowsInAMinute(2_000, 2_000)).isLessThanOrEqualTo(1);
    }

    @Test
    void thePaceEndsWithTheStream() {
        pacedWindowsInAMinute(2_000, 2_000);

        assertThat(pacedWindowsInAMinute(0, 0)).isLessThanOrEqualTo(1);
    }

    @Test
    void anIntervalOfNothingTurnsItOff() {
        pace = new PollPace(0, 0);

        assertThat(pacedWindowsInAMinute(100_000, 100_000)).isZero();
    }

    private int pacedWindowsInAMinute(int freeRate, int pacedRate) {
        int paced = 0;
        for (int window = 0; window < WINDOWS_PER_MINUTE; window++) {
            boolean isPaced = pace.intervalAt(now) > 0;
            paced += isPaced ? 1 : 0;
            for (int left = (isPaced ? pacedRate : freeRate) / 4; left > 0; left--) {
                pace.countLookup(left % 100 >= percentNeedingOthers);
                if (left % lookupsPerPoll == 0) {
                    pace.intervalAt(now);
                }
            }
            now += PollPace.WINDOW_NANOS;
        }
        return paced;
    }
}

package io.idgraph.server.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {-5, 0, 5, 3_600_000})
    void aRetryThatAWrongClockStampedAnewIsRememberedOrUnsure(long callerAfterDevice) {
        long skew = Duration.ofDays(40).toMillis();
        long device = RECEIVED + skew - 3_000;
        long later = RECEIVED + Duration.ofDays(45).toMillis();
        var first = SegmentTime.of(device + callerAfterDevice, device, RECEIVED + skew, RECEIVED);
        var retry = SegmentTime.of(device + callerAfterDevice, device, later + skew, later);

        assertThat(first.isFromWrongClock(RECEIVED)).isTrue();
        assertThat(retry.own() == first.atLaterDelivery() || retry.isUnsure(later))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {31, 40, 400})
    void noRetryOutranksALaterUnlinkByATimestampBeforeTheDevicesTime(long daysFast) {
        long hour = Duration.ofHours(1).toMillis();
        long skew = 24 * daysFast * hour;
        long device = RECEIVED + skew - 3_000;
        for (long timestamp = device - 1; timestamp > RECEIVED - skew; timestamp -= hour) {
            var first = SegmentTime.of(timestamp, device, RECEIVED + skew, RECEIVED);
            boolean isUntimed = first.own() == Timestamps.ABSENT || first.isFromWrongClock(RECEIVED);
            long markOfUnlink = Math.max(RECEIVED, isUntimed ? 0 : first.own());
            for (long later = RECEIVED + hour; later < RECEIVED + 2 * skew; later += skew / 20) {
                for (long sentAt : new long[] {RECEIVED + skew, later, later + skew}) {
                    var retry = SegmentTime.of(timestamp, device, sentAt, later);

                    assertThat(retry.own() <= markOfUnlink
                                    || retry.isUnsure(later)
                                    || retry.isFromWrongClock(later)
                                    || (isUntimed && retry.own() == first.atLaterDelivery()))
                            .as("%s after %s", retry, first)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void aCallersRightTimeBesideAWrongClockIsSure() {
        long device = RECEIVED + Duration.ofDays(40).toMillis();
        var time = SegmentTime.of(RECEIVED - 3_000, device, device, RECEIVED);

        assertThat(time.own()).isEqualTo(RECEIVED - 3_000);
        assertThat(time.isUnsure(RECEIVED)).isFalse();
    }
}

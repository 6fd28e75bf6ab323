package io.idgraph.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeapTest {
    private static final long NOW = 60_000_000;
    private static final long DAY = 86_400;

    @Test
    void noBackfillReachesTheIdsOfALaterRestore() {
        Home first = restored(new Leap(NOW));
        Home second = restored(new Leap(NOW + 5));

        assertThat(Math.abs(second.lastId() - first.lastId())).isGreaterThan(1L << 40);
        var ids = new ProfileIds(first.keys());
        assertThat(ids.counter(ids.text(second.lastId() + 1))).isEqualTo(second.lastId() + 1);
    }

    @Test
    void aLostIdIsUnknownThoughALiveOneHasItsNumber() {
        long lost = ProfileIds.inSeries(NOW, 7);
        long live = ProfileIds.inSeries(NOW + 5, 7);
        var slice = new Slice(new Keys(1), new Memory());
        slice.putId(live, 1, 1);

        assertThat(slice.owner(live)).isNotNull();
        assertThat(slice.owner(lost)).isNull();
    }

    @Test
    void twoRestoresDifferThoughAnEarlierClockWasAhead() {
        Home first = restored(new Leap(NOW + DAY), new Leap(NOW + 10));
        Home second = restored(new Leap(NOW + DAY), new Leap(NOW + 20));

        assertThat(first.position()).isGreaterThan(restored(new Leap(NOW + DAY)).position());
        assertThat(second.position() - first.position()).isGreaterThan(10_000_000);
        assertThat(second.lastId()).isNotEqualTo(first.lastId());
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "false, -86400", "true, 10", "true, -86400"})
    void theGapInALogGivesBackTheLeap(boolean isLegacy, long secondsLater) {
        var earlier = new Leap(NOW, isLegacy);
        Home original = restored(earlier, new Leap(NOW + secondsLater, isLegacy));

        Home replayed = restored(earlier, Leap.between(restored(earlier).position() + 1, original.position()));

        assertThat(replayed.position()).isEqualTo(original.position());
        assertThat(replayed.lastId()).isEqualTo(original.lastId());
    }

    @Test
    void aLeapThatAnEarlierReleaseStoredEndsWhereItDid() {
        Home home = restored(Leap.read(new ByteWriter().varint(NOW).reader()));

        assertThat(home.position()).isEqualTo(NOW << 21);
        assertThat(home.lastId()).isEqualTo(NOW << 15);
    }

    private static Home restored(Leap... leaps) {
        var home = new Home(new Keys(1), new Memory());
        home.skipTo(100, 50);
        for (Leap leap : leaps) {
            home.changePolicy(PolicyChange.NONE);
            leap.applyTo(home);
        }
        return home;
    }
}

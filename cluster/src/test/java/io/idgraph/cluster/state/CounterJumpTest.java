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

class CounterJumpTest {
    private static final long NOW = 60_000_000;
    private static final long DAY = 86_400;

    @Test
    void noBackfillReachesTheIdsOfALaterRestore() {
        Home first = restored(new CounterJump(NOW));
        Home second = restored(new CounterJump(NOW + 5));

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
        Home first = restored(new CounterJump(NOW + DAY), new CounterJump(NOW + 10));
        Home second = restored(new CounterJump(NOW + DAY), new CounterJump(NOW + 20));

        assertThat(first.position())
                .isGreaterThan(restored(new CounterJump(NOW + DAY)).position());
        assertThat(second.position() - first.position()).isGreaterThan(10_000_000);
        assertThat(second.lastId()).isNotEqualTo(first.lastId());
    }

    @ParameterizedTest
    @CsvSource({"false, 10", "false, -86400", "true, 10", "true, -86400"})
    void theGapInALogGivesBackTheLeap(boolean isLegacy, long secondsLater) {
        var earlier = new CounterJump(NOW, isLegacy);
        Home original = restored(earlier, new CounterJump(NOW + secondsLater, isLegacy));

        Home replayed = restored(earlier, CounterJump.between(restored(earlier).position() + 1, original.position()));

        assertThat(replayed.position()).isEqualTo(original.position());
        assertThat(replayed.lastId()).isEqualTo(original.lastId());
    }

    @Test
    void aLeapThatAnEarlierReleaseStoredEndsWhereItDid() {
        Home home = restored(CounterJump.read(new ByteWriter().varint(NOW).reader()));

        assertThat(home.position()).isEqualTo(NOW << 21);
        assertThat(home.lastId()).isEqualTo(NOW << 15);
    }

    private static Home restored(CounterJump... leaps) {
        var home = new Home(new Keys(1), new Memory());
        home.skipTo(100, 50);
        for (CounterJump leap : leaps) {
            home.changePolicy(PolicyChange.NONE);
            leap.applyTo(home);
        }
        return home;
    }
}

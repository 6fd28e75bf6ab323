package io.idgraph.cluster.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantTest {
    private static final List<Grant.Slowed> SLOWED = List.of(new Grant.Slowed(7, new Debt(Long.MAX_VALUE)));

    @Test
    void levelTwoSaysOnlyWhetherTheFollowersAreBehind() {
        assertThat(written(false, 3_000, SLOWED, Levels.SECOND).toBytes()).isEmpty();
        assertThat(written(true, 3_000, SLOWED, Levels.SECOND).toBytes()).containsExactly(1);
    }

    @Test
    void levelThreeSaysForHowLongAndForWhom() {
        assertThat(Grant.read(written(false, 0, List.of(), Levels.THIRD).reader()))
                .isEqualTo(Grant.AT_ONCE);
        assertThat(Grant.read(written(true, 1, List.of(), Levels.THIRD).reader()))
                .isEqualTo(Grant.FOLLOWERS_BEHIND);
        assertThat(Grant.read(written(true, 3_000, SLOWED, Levels.THIRD).reader()))
                .isEqualTo(new Grant(3_000, List.of(new Grant.Slowed(7, 10_000))));
    }

    @Test
    void aLeaderRefusesOnlyWhereGrantsHaveFailedAndNeverASmallRetraction() {
        assertThat(new Debt(3_000).allows(1 << 20, true, Levels.THIRD)).isTrue();
        assertThat(new Debt(3_000).allows(8 << 10, true, Levels.SECOND)).isFalse();
        var deepest = new Debt(Long.MAX_VALUE);
        assertThat(deepest.allows(4 << 10, true, Levels.THIRD)).isFalse();
        assertThat(deepest.allows(4 << 10, false, Levels.THIRD)).isTrue();
        assertThat(deepest.allows(200, true, Levels.THIRD)).isTrue();
    }

    private static ByteWriter written(boolean areFollowersBehind, long debt, List<Grant.Slowed> slowed, int level) {
        return Grant.write(areFollowersBehind, new Debt(debt), slowed, level, new ByteWriter());
    }
}

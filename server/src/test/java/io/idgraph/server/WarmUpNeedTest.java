package io.idgraph.server;

import static io.idgraph.server.WarmUpNeed.BUSY_BYTES_PER_SECOND;
import static io.idgraph.server.WarmUpNeed.HOLD_MILLIS_MAX;
import static io.idgraph.server.WarmUpNeed.Verdict.SERVE;
import static io.idgraph.server.WarmUpNeed.Verdict.WAIT;
import static io.idgraph.server.WarmUpNeed.Verdict.WARM_UP;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.WarmUpNeed.Sight;
import io.idgraph.server.WarmUpNeed.Verdict;
import java.util.LinkedHashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WarmUpNeedTest {
    private static final long BUSY = 2 * BUSY_BYTES_PER_SECOND;
    private static final long CALM = BUSY_BYTES_PER_SECOND / 2;

    private final WarmUpNeed need = new WarmUpNeed();
    private long millis = 7_000;
    private long bytes;
    private boolean isCaughtUp = true;
    private boolean canBeSpared = true;

    @Test
    void aNodeOfACalmClusterIsNeverHeld() {
        assertThat(verdictsOver(10_000, CALM)).containsExactly(SERVE);
    }

    @Test
    void underLoadItCatchesUpAndThenWarmsUp() {
        isCaughtUp = false;
        assertThat(verdictsOver(20_000, BUSY)).containsExactly(SERVE, WAIT);

        isCaughtUp = true;
        assertThat(verdictsOver(3_000, BUSY)).containsExactly(WAIT, WARM_UP);
        assertThat(verdictsOver(3_000, 0)).containsExactly(WARM_UP);
    }

    @Test
    void aBacklogInACalmClusterBringsNoWarmUp() {
        isCaughtUp = false;
        verdictsOver(5_000, 50 * BUSY);
        isCaughtUp = true;

        assertThat(verdictsOver(1_100, CALM)).containsExactly(WAIT, SERVE);
        assertThat(verdictsOver(10_000, CALM)).containsExactly(SERVE);
    }

    @Test
    void aNodeThatIsNeededServesAtOnce() {
        assertThat(verdictsOver(5_000, BUSY)).endsWith(WARM_UP);

        canBeSpared = false;

        assertThat(verdictsOver(100, BUSY)).containsExactly(SERVE);
    }

    @Test
    void aLongCopyDoesNotUseUpTheHold() {
        isCaughtUp = false;
        verdictsOver(2 * HOLD_MILLIS_MAX, 0);
        isCaughtUp = true;

        assertThat(verdictsOver(5_000, BUSY)).endsWith(WARM_UP);
    }

    @Test
    void oneThatNeverCatchesUpIsHeldOnlySoLong() {
        isCaughtUp = false;
        verdictsOver(HOLD_MILLIS_MAX + 1_000, BUSY);

        assertThat(verdictsOver(10_000, BUSY)).containsExactly(SERVE);
    }

    /** In the order in which they first came. */
    private Set<Verdict> verdictsOver(long period, long bytesPerSecond) {
        Set<Verdict> verdicts = new LinkedHashSet<>();
        for (long end = millis + period; millis < end; ) {
            millis += 100;
            bytes += bytesPerSecond / 10;
            verdicts.add(need.judge(new Sight(millis, bytes, isCaughtUp, canBeSpared)));
        }
        return verdicts;
    }
}

package io.idgraph.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long HEARTBEAT_MILLIS = 250;
    private static final long INDEX_AT_ELECTION = 1_000;

    @Test
    void aVoterThatOnlyKeepsItsDistanceSlowsTheWrites() {
        assertThat(paces(heartbeats -> INDEX_AT_ELECTION - 60 + heartbeats)).isTrue();
    }

    @Test
    void oneThatCatchesUpQuicklyFromBeforeTheElectionDoesNot() {
        assertThat(LongStream.range(0, INDEX_AT_ELECTION).filter(from -> paces(heartbeats -> from + 4 * heartbeats)))
                .isEmpty();
    }

    @Test
    void thePaceGoesOnAtOnceAfterALaggardsSilence() {
        var pacer = new Pacer(1, new LogMarks());
        for (long index = 1; index < 400; index++) {
            long now = index * HEARTBEAT_MILLIS;
            pacer.appended(index, 1_000, now);
            var laggard = new Pacer.Laggard("b", Pacer.Stage.APPLYING, true, 1 + index / 3, 0);
            boolean isHeard = index != 200 && pacer.isFarBehind(laggard.index(), now);
            pacer.heartbeat(isHeard ? laggard : null, now);

            assertThat(index < 150 || (pacer.debtMillis(now) > 0) == isHeard)
                    .as("at %d", index)
                    .isTrue();
        }
    }

    /** The leader appends one entry at each heartbeat. */
    private static boolean paces(LongUnaryOperator appliedAfterHeartbeats) {
        var pacer = new Pacer(1, new LogMarks());
        for (long heartbeats = 1; heartbeats < 500; heartbeats++) {
            long now = heartbeats * HEARTBEAT_MILLIS;
            pacer.appended(INDEX_AT_ELECTION + heartbeats, 1_000, now);
            if (pacer.dueMillis(now) > now) {
                return true;
            }
            long applied = appliedAfterHeartbeats.applyAsLong(heartbeats);
            var laggard = new Pacer.Laggard("b", Pacer.Stage.APPLYING, false, applied, 0);
            pacer.heartbeat(pacer.isFarBehind(applied, now) ? laggard : null, now);
        }
        return false;
    }
}

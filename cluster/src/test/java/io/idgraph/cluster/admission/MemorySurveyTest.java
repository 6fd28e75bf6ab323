package io.idgraph.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MemorySurveyTest {
    private static final long MIB = 1 << 20;

    private final Int2LongMap ceilings = new Int2LongOpenHashMap();

    @Test
    void aFullTenantKeepsItsReserveWhateverItsNeighbourTakesAndGetsNoMore() {
        assertThat(roomOfFirst(319, 0).forLinks()).isPositive();
        assertThat(roomOfFirst(320, 0)).isEqualTo(new Headroom(0, 0, 16 * MIB, 185 * MIB / 2));

        assertThat(roomOfFirst(320, 60)).isEqualTo(new Headroom(-60 * MIB, -60 * MIB, 16 * MIB, 65 * MIB / 2));
        assertThat(roomOfFirst(336, 60).forRetractions()).isZero();
    }

    @Test
    void onlyTheTenantsOwnLinksLeaveRoomForItsWorstBlock() {
        var own = new MemorySurvey.Use(MIB, 0, new BlockReserve(410 * MIB));

        var survey =
                MemorySurvey.take(new Int2ObjectOpenHashMap<>(Map.of(1, own)), own, 400 * MIB, 500 * MIB, ceilings);

        assertThat(survey.roomOf(1).forLinks()).isNegative();
        assertThat(survey.roomOf(1).forCopies()).isGreaterThan(398 * MIB);
        assertThat(survey.roomOf(1).forRetractions()).isGreaterThan(398 * MIB);
        assertThat(survey.roomOf(2).forLinks()).isEqualTo(399 * MIB);
    }

    /** On a node whose tables may take 400 MiB. */
    private Headroom roomOfFirst(long ownMib, long neighbourMib) {
        var byTenant = new Int2ObjectOpenHashMap<>(
                Map.of(1, new MemorySurvey.Use(ownMib * MIB, 0), 2, new MemorySurvey.Use(neighbourMib * MIB, 0)));
        return MemorySurvey.take(byTenant, byTenant.get(1).plus(byTenant.get(2)), 400 * MIB, 500 * MIB, ceilings)
                .roomOf(1);
    }
}

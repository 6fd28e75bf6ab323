package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MonotonicReadsTest {
    private static final List<TenantEntry> TENANTS = IntStream.rangeClosed(1, 100)
            .mapToObj(id -> new TenantEntry(id, "t" + id, 0, 1, 1, List.of(1)))
            .toList();

    private final MonotonicReads.Room room = new MonotonicReads.Room(100);

    @Test
    void connectionsBeyondTheRoomShareFloorsAndNoneGoesBack() {
        MonotonicReads first = readAllAt(5);
        MonotonicReads second = readAllAt(7);
        readAllAt(9);
        MonotonicReads last = readAllAt(6);

        assertThat(TENANTS).map(first::floorOf).containsOnly(5L);
        assertThat(TENANTS).map(second::floorOf).containsOnly(7L, 9L);
        assertThat(TENANTS).map(last::floorOf).containsOnly(6L, 9L);
        assertThat(TENANTS).map(last::floorOf).filteredOn(floor -> floor == 6).hasSize(16);
    }

    @Test
    void aConnectionThatEndsGivesItsRoomBack() {
        MonotonicReads ended = readAllAt(5);
        MonotonicReads spilled = readAllAt(9);
        ended.end();
        TENANTS.forEach(tenant -> spilled.raise(tenant, 8));

        assertThat(TENANTS).map(readAllAt(6)::floorOf).containsOnly(6L);
        assertThat(TENANTS).map(spilled::floorOf).containsOnly(9L);
    }

    private MonotonicReads readAllAt(long position) {
        var floors = new MonotonicReads(room);
        TENANTS.forEach(tenant -> floors.raise(tenant, position));
        return floors;
    }
}

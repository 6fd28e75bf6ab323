package io.idgraph.cluster.admission;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.profile.PartingWeight;
import io.idgraph.graph.profile.Profile;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a tenant's worst block would take. A block is never refused for what it cuts, since it is the cure for
 * a hub. So the links that make the hub must leave this much free.
 */
final class BlockReserve {
    /** A spread tenant's writes are at once in the home's outbox, on their way into the slices, and in the tables. */
    private static final int COPIES_IN_AN_EPOCH = 3;

    private BlockReserve() {}

    /** Each identifier of a block can part one profile. Those that are no giants come to little. */
    static PartingWeight of(@Nullable HomeReplica home) {
        if (home == null || home.rules().giants().heapBytes() == 0) {
            return PartingWeight.NONE;
        }
        PartingWeight worst = home.rules()
                .giants()
                .liveProfiles()
                .map(giant -> ((Profile) giant).partingWeight())
                .sorted(Comparator.comparingLong(PartingWeight::bytes).reversed())
                .limit(Event.IDENTIFIERS_MAX)
                .reduce(PartingWeight.NONE, PartingWeight::plus);
        return home.isWhole() ? worst : new PartingWeight(COPIES_IN_AN_EPOCH * worst.bytes(), worst.heapBytes());
    }
}

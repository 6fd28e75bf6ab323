package io.idgraph.cluster.admission;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.profile.PartingWeight;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Weighing;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a tenant's worst block would take. A block is the cure for a hub, and is refused if it does not fit,
 * so the links that make the hub must leave this much free.
 */
record BlockReserve(long bytes) {
    static final BlockReserve NONE = new BlockReserve(0);

    /** A spread tenant's writes are at once in the home's outbox, on their way into the slices, and in the tables. */
    private static final int COPIES_IN_AN_EPOCH = 3;

    /** Profiles that are no giants come to little. {@code outdated} hears of those that must be weighed again. */
    static BlockReserve of(@Nullable HomeReplica home, Consumer<Weighing> outdated) {
        if (home == null) {
            return NONE;
        }
        var worst = new PartingWeight();
        giantsOf(home).forEach(giant -> {
            Weighing weighing = giant.weighing();
            worst.include(weighing.weight());
            if (weighing.isDue()) {
                outdated.accept(weighing);
            }
        });
        return new BlockReserve(copies(home) * worst.bytes());
    }

    /** The most that a batch can add. It is 0 unless the tenant's policy allows giants. */
    static long ofLinks(HomeReplica home, EventBatch batch) {
        return batch.hasLinks() && home.rules().policy().maxProfileSize() > Profile.GIANT_ABOVE
                ? copies(home) * PartingWeight.ofLinks(batch.count(), batch.byteSize())
                : 0;
    }

    static int copies(HomeReplica home) {
        return home.isWhole() ? 1 : COPIES_IN_AN_EPOCH;
    }

    /** Without those that the heap has no room for. */
    static Stream<Profile> giantsOf(HomeReplica home) {
        return home.rules().giants().liveProfiles().map(Profile.class::cast);
    }

    BlockReserve plus(BlockReserve other) {
        return new BlockReserve(bytes + other.bytes);
    }
}

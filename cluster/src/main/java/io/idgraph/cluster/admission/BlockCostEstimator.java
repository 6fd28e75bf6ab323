package io.idgraph.cluster.admission;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.PartingWeight;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Weighs one request's blocks by the links that they would cut, before any of its events is ordered. It looks their
 * identifiers up only until the worst that the rest could cut is known to fit, so most requests need no lookup.
 */
public final class BlockCostEstimator {
    private static final int IDENTIFIERS_PER_TASK = 256;

    /** Blocks that take less of the room than this may go ahead on a guess, and without asking other nodes. */
    private static final int LARGE_ONE_IN = 16;

    /** So may those of repair up to this size, which any hub under the default policy keeps to. */
    private static final long SMALL_REPAIR_BYTES = 8 << 20;

    /** By then every node's survey counts what a block has added. */
    private static final long SURVEYED_MILLIS = 500;

    private final Loop loop;
    private final Capacity capacity;
    private final int shard;
    private final HomeReplica home;
    private final Write write;
    private final boolean isRepair;
    private final WriteQueue.NodeBudget budget;
    private final LongSupplier room;
    private final Function<List<Identifier>, CompletableFuture<Resolution>> lookUp;
    private final EventCursor event;
    private final Set<Identifier> weighed = new HashSet<>();
    private final long worstOfOne;
    private int unweighed;
    private long bytes;

    public BlockCostEstimator(
            Loop loop,
            Capacity capacity,
            int shard,
            HomeReplica home,
            Write write,
            boolean isRepair,
            WriteQueue.NodeBudget budget,
            LongSupplier room,
            Function<List<Identifier>, CompletableFuture<Resolution>> lookUp) {
        this.loop = loop;
        this.capacity = capacity;
        this.shard = shard;
        this.home = home;
        this.write = write;
        this.isRepair = isRepair;
        this.budget = budget;
        this.room = room;
        this.lookUp = lookUp;
        event = write.batch().cursor();
        unweighed = write.blockedIdentifiers();
        int largest = home.rules().giants().hasPackedGiants()
                ? PolicyChange.PROFILE_SIZE_MAX
                : giants().mapToInt(giant -> giant.members().size()).reduce(Profile.GIANT_ABOVE, Math::max);
        worstOfOne =
                PartingWeight.atWorst(Math.min(largest, home.rules().counts().identifiers()));
    }

    /** Fails unless they fit. If they do, their room is held until the write has ended. */
    public CompletableFuture<Void> admit() {
        // The blocks may also cut the links that are under way, or in the same request.
        long ofLinks = budget.weight() + (write.batch().hasLinks() ? write.growth() : 0);
        long free = room.getAsLong() - capacity.holds().bytes() - ofLinks;
        long known = BlockReserve.copies(home) * bytes;
        long guessed = BlockReserve.copies(home) * worstOfOne * unweighed;
        if (known > Math.max(0, free)) {
            return refusal();
        }
        if (guessed > Math.max(0, free - known) / LARGE_ONE_IN) {
            return weighSome().thenCompose(_ -> Futures.sleep(loop, 0)).thenCompose(_ -> admit());
        }
        boolean isSmallRepair = isRepair && known + guessed <= Math.min(free, SMALL_REPAIR_BYTES);
        if (isSmallRepair || known + guessed <= Math.max(0, free) / LARGE_ONE_IN) {
            capacity.holds().holdHere(known + guessed, write.result());
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> surveyed = write.result().thenCompose(_ -> Futures.sleep(loop, SURVEYED_MILLIS));
        capacity.holds().holdHere(known + guessed, surveyed);
        return capacity.holds()
                .holdOnPeers(capacity.membersOf(shard), known + guessed, surveyed)
                .thenCompose(fits -> fits ? CompletableFuture.completedFuture(null) : refusal());
    }

    private static CompletableFuture<Void> refusal() {
        return ServiceException.failed(
                Failure.OVERLOADED,
                "a node of this tenant has no room for the links that these blocks would cut;"
                        + " send fewer at a time, add nodes, or raise --memory");
    }

    private CompletableFuture<Void> weighSome() {
        List<Identifier> blocked = new ArrayList<>();
        while (blocked.size() < Math.min(unweighed, IDENTIFIERS_PER_TASK) && event.next()) {
            for (int i = 0; event.op() == Op.BLOCK && i < event.identifierCount(); i++) {
                blocked.add(event.identifier(i));
            }
        }
        unweighed -= blocked.size();
        return Futures.attempt(() -> lookUp.apply(blocked))
                // A read's failures mean something else to a writer. Nothing is saved yet, so it can just ask again.
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(ServiceException.tryOtherNode()))
                .thenAccept(found -> {
                    for (int i = 0; i < blocked.size(); i++) {
                        ProfileView profile = found.profiles().get(i);
                        if (profile != null && profile.size() > 1 && weighed.add(blocked.get(i))) {
                            bytes += weightOf(blocked.get(i), profile.size());
                        }
                    }
                });
    }

    /** Only a giant's links are at hand. In any other profile it may be linked to every member. */
    private long weightOf(Identifier blocked, int profileSize) {
        long inGiants = giants().filter(giant -> giant.size() == profileSize || giant.twin() != null)
                .mapToLong(giant -> PartingWeight.of(blocked, giant))
                .sum();
        return inGiants > 0 ? inGiants : PartingWeight.atWorst(blocked, profileSize - 1);
    }

    private Stream<Profile> giants() {
        return BlockReserve.giantsOf(home);
    }
}

package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.Standing;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Frees a tenant that has been replaced, once its <em>heir</em>, which has the name now, is seen to be whole. The
 * directory's word is not enough: the shards may have gone back to before the recovery, or into the middle of it. The
 * former tenant then takes the name back.
 */
public final class FormerTenants {
    private static final long PERIOD_MILLIS = 5_000;
    private static final CompletableFuture<Void> NOTHING = CompletableFuture.completedFuture(null);

    private final LeaderContext context;
    private final Directory directory;
    private final Shards shards;
    private final Set<Address> underWay = new HashSet<>();

    public FormerTenants(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        directory = context.directory();
    }

    public void start() {
        shards.findPredecessorsWith((shard, tenant) -> {
            TenantEntry heir = directory.cachedTenant(tenant);
            return heir == null
                    ? hasLostItsName(shard, tenant)
                    : !unrecordedPredecessors(shard, heir).isEmpty();
        });
        context.loop().every(PERIOD_MILLIS, () -> {
            for (Shard shard : List.copyOf(shards.all())) {
                if (shard.group().isLeader()) {
                    List.copyOf(shard.tenants()).forEach(tenant -> look(shard, tenant));
                }
            }
        });
    }

    private void look(Shard shard, TenantReplica tenant) {
        TenantRef ref = tenant.ref();
        if (tenant.isDropped()) {
            return;
        }
        if (directory.successions().isFormer(ref.id(), ref.seed()) && !tenant.isUnfinished()) {
            begin(shard, ref, () -> settleFormer(shard, ref));
        } else if (directory.isReplaced(ref.id(), ref.seed())) {
            begin(shard, ref, () -> drop(shard, ref)); // A stand-in that was given up.
        } else if (tenant.isUnfinished()) {
            TenantEntry listed = directory.cachedTenant(ref.id());
            if (listed != null && !listed.isStandIn()) {
                begin(shard, ref, () -> settleUnfinished(shard, ref, listed));
            }
        } else if (directory.cachedTenant(ref.id()) == null) {
            TenantEntry heir = directory.successions().heirOf(ref.seed());
            if (heir != null && unrecordedPredecessors(shard, heir).contains(ref.id())) {
                begin(shard, ref, () -> settleUnrecorded(shard, heir));
            }
        }
    }

    /** A caller whose directory is a moment behind still asks for it, and knows of no predecessor. */
    private boolean hasLostItsName(Shard shard, int tenant) {
        return shard.tenants().stream()
                .anyMatch(here ->
                        directory.successions().isFormer(tenant, here.ref().seed()));
    }

    /** Up to 0.3.0 the directory forgot a tenant that was replaced. It has its heir's seed, and a lower ID. */
    private List<Integer> unrecordedPredecessors(Shard shard, TenantEntry heir) {
        return shard.tenants().stream()
                .filter(here ->
                        here.ref().seed() == heir.seed() && here.ownership().active() != null && !here.isUnfinished())
                .map(here -> here.ref().id())
                .filter(id -> id < heir.id()
                        && directory.cachedTenant(id) == null
                        && !directory.isReplaced(id, heir.seed())
                        && !directory.successions().isFormer(id, heir.seed()))
                .toList();
    }

    /** It is never freed, since nothing but its ID says that it is the older one. */
    private CompletableFuture<Void> settleUnrecorded(Shard shard, TenantEntry heir) {
        return homeOf(heir).thenCompose(home -> home.isEmpty() ? reinstateUnlessFound(shard, heir) : NOTHING);
    }

    private CompletableFuture<Void> reinstateUnlessFound(Shard shard, TenantEntry heir) {
        return search(shard, heir)
                .thenCompose(found -> found.filter(best -> best.tenant() != heir.id())
                        .map(best -> reinstate(best, heir))
                        .orElse(NOTHING));
    }

    private void begin(Shard shard, TenantRef tenant, Supplier<CompletableFuture<Void>> work) {
        var address = new Address(shard.id(), tenant.id());
        if (underWay.add(address)) {
            Futures.whenDone(Futures.attempt(work), (_, _) -> underWay.remove(address));
        }
    }

    private CompletableFuture<Void> settleFormer(Shard shard, TenantRef former) {
        TenantEntry heir = directory.successions().heirOf(former.seed());
        if (heir == null) {
            return NOTHING;
        }
        return homeOf(heir).thenCompose(home -> {
            if (home.isEmpty()) {
                return reinstateUnlessFound(shard, heir);
            }
            return directory.isReplaced(former.id(), former.seed())
                            && home.get().isInOffice()
                    ? isWhole(heir, home.get()).thenCompose(isWhole -> isWhole ? drop(shard, former) : NOTHING)
                    : NOTHING;
        });
    }

    private CompletableFuture<Void> settleUnfinished(Shard shard, TenantRef ref, TenantEntry heir) {
        return search(shard, heir).thenCompose(found -> {
            if (found.isEmpty()) {
                return setAsideIfStillUnfinished(shard, ref, heir);
            }
            FoundHome best = found.get();
            if (best.tenant() != heir.id()) {
                return reinstate(best, heir);
            }
            Standing later = best.standing();
            var body = later.writeTo(new ByteWriter().varint(0));
            return later.isInOffice() && later.shard() != shard.id()
                    ? shard.propose(Command.of(Command.Kind.GIVE_WAY, ref, body))
                            .thenAccept(_ -> {})
                    : NOTHING;
        });
    }

    /** Part of a replay is older than any backup, and part of a salvage is no moment at all. */
    private CompletableFuture<Void> setAsideIfStillUnfinished(Shard shard, TenantRef ref, TenantEntry heir) {
        String cause =
                "shard " + shard.id() + " has gone back to the middle of its recovery, and holds only part of it";
        return directory
                .refresh(context.deadline())
                .thenCompose(_ -> shard.latestEvenIfSetAside(ref.id()))
                .thenApply(found -> found.filter(TenantReplica::isUnfinished).isPresent())
                .thenCompose(isUnfinished -> isUnfinished && heir.equals(directory.cachedTenant(ref.id()))
                        ? shard.setAside(ref, cause)
                        : NOTHING);
    }

    /**
     * The heir's home, or else that of the former tenant which got furthest. The heir's trail is followed last, since
     * asking all shards at once can miss a home that is moving.
     */
    private CompletableFuture<Optional<FoundHome>> search(Shard shard, TenantEntry heir) {
        List<Integer> tenants = new ArrayList<>(directory.successions().formerTenantsOf(heir));
        tenants.addAll(unrecordedPredecessors(shard, heir));
        tenants.add(heir.id());
        Comparator<FoundHome> byClaim = Comparator.<FoundHome, Boolean>comparing(home -> home.tenant() == heir.id())
                .thenComparing(FoundHome::standing, Standing.BY_RANK);
        return FoundHome.search(context.groups(), directory, tenants, context.deadline())
                .thenCompose(found -> homeOf(heir)
                        .thenApply(onTrail -> onTrail.map(home -> new FoundHome(heir.id(), home))
                                .or(() -> found.stream().max(byClaim))));
    }

    private CompletableFuture<Void> reinstate(FoundHome former, TenantEntry heir) {
        Standing home = former.standing();
        return directory
                .successions()
                .reinstate(
                        former.tenant(),
                        heir,
                        home.shard(),
                        home.formerHomes().size(),
                        home.slices(),
                        context.deadline());
    }

    private CompletableFuture<Optional<Standing>> homeOf(TenantEntry heir) {
        return new Standings(context, heir, EpochHeader.NO_SHARD)
                .gather()
                .thenApply(found ->
                        found.stream().filter(Standing::hasHome).max(Comparator.comparing(Standing::isInOffice)));
    }

    /** Fails if it is set aside. */
    private CompletableFuture<Boolean> isWhole(TenantEntry heir, Standing home) {
        var address = new Address(home.shard(), heir.id());
        return context.groups()
                .toLeader(home.shard(), Method.CHECK_SLICE, address.request().varint(0), context.deadline())
                .thenCompose(_ -> context.groups()
                        .toLeader(home.shard(), Method.ASK_COPYABLE, address.request(), context.deadline()))
                .thenApply(reply -> Remains.read(reply).isCopyable());
    }

    /** This node's directory may be from a history that a restore has ended. */
    private CompletableFuture<Void> drop(Shard shard, TenantRef tenant) {
        return directory
                .refresh(context.deadline())
                .thenCompose(_ -> directory.isReplaced(tenant.id(), tenant.seed())
                        ? shard.propose(Command.of(Command.Kind.DROP, tenant, new ByteWriter()))
                                .thenAccept(_ -> {})
                        : NOTHING);
    }
}

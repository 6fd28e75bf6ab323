package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Standing;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.Policy;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tenants whose shards have gone back to different moments, and sets them aside. Nothing else would: a read or
 * a write just waits for an epoch that a slice will never have.
 */
public final class AgreementChecks {
    private static final long PERIOD_MILLIS = 5_000;

    /** Time for the leader of a shard that the directory lacks to have it listed again. */
    private static final long UNLISTED_MILLIS_MAX = 15_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Map<Integer, Long> unlistedSince = new HashMap<>();

    public AgreementChecks(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    public void start(Calls calls) {
        calls.serve(Method.CHECK_SLICE, (_, in) -> answerForSlice(Address.read(in), in.list(ByteReader::varint)));
        calls.serve(
                Method.CHECK_SUCCESSOR,
                (_, in) -> answerForSuccessor(
                        in.smallVarint(), TenantRef.read(in), in.varint(), in.optional(Policy::read)));
        calls.serve(Method.CHECK_FORMER_HOME, (_, in) -> answerForFormerHome(Address.read(in)));
        context.loop().every(PERIOD_MILLIS, () -> {
            unlistedSince.keySet().removeIf(this::isListed);
            List.copyOf(shards.all()).forEach(this::check);
        });
    }

    private void check(Shard shard) {
        if (!shard.group().isLeader()) {
            return;
        }
        for (TenantReplica tenant : List.copyOf(shard.tenants())) {
            if (tenant.whySetAside() != null) {
                continue;
            }
            HomeOwnership ownership = tenant.ownership();
            HomeReplica home = ownership.active();
            if (home != null && !home.isWhole()) {
                home.epochsPossible().forEach((slice, epochs) -> checkSlice(shard, tenant.ref(), slice, epochs));
            } else if (ownership.leaving() != null) {
                setAsideIfLost(shard, tenant.ref(), ownership.successor());
            } else if (ownership.hasHandedOver()) {
                Futures.detach(checkSuccessor(tenant));
            }
        }
    }

    private CompletableFuture<ByteReader> checkSuccessor(TenantReplica former) {
        HomeOwnership ownership = former.ownership();
        ByteWriter request = former.ref()
                .writeTo(new ByteWriter().varint(ownership.successor()))
                .varint(ownership.lastMove())
                .optional(ownership.policy(), Policy::writeTo);
        return context.groups().toLeader(ownership.successor(), Method.CHECK_SUCCESSOR, request, context.deadline());
    }

    /** Makes the check at once, for a caller who would otherwise make a lost home anew. */
    private CompletableFuture<ByteWriter> answerForFormerHome(Address address) {
        Shard shard = shards.leader(address.shard());
        return shard.latestIfAny(address.tenant()).thenCompose(found -> {
            shard.requireNoPredecessorOf(address.tenant());
            if (found.isEmpty() || !found.get().ownership().hasHandedOver()) {
                return CompletableFuture.completedFuture(new ByteWriter());
            }
            return found.get().ownership().leaving() != null
                    ? ServiceException.failed(Failure.UNAVAILABLE, "the tenant is moving to another shard")
                    : checkSuccessor(found.get()).thenApply(_ -> new ByteWriter());
        });
    }

    private void checkSlice(Shard shard, TenantRef tenant, int slice, List<Long> epochs) {
        setAsideIfLost(shard, tenant, slice);
        ByteWriter request = new Address(slice, tenant.id()).request().list(epochs, (epoch, out) -> out.varint(epoch));
        Futures.detach(context.groups()
                .toLeader(slice, Method.CHECK_SLICE, request, context.deadline())
                .thenCompose(agrees -> agrees.bool()
                        ? CompletableFuture.completedFuture(null)
                        : giveUp(
                                shard,
                                tenant,
                                "shards " + shard.id() + " and " + slice + " have gone back to different moments")));
    }

    /** A shard that was made after the directory's last kept change has nobody to answer for it. */
    private void setAsideIfLost(Shard shard, TenantRef tenant, int needed) {
        if (isListed(needed)) {
            return;
        }
        long now = context.loop().millis();
        Futures.detach(context.directory()
                .isShardLost(needed, context.deadline())
                .thenCompose(isLost ->
                        isLost && now - unlistedSince.computeIfAbsent(needed, _ -> now) >= UNLISTED_MILLIS_MAX
                                ? giveUp(
                                        shard,
                                        tenant,
                                        "shard " + needed + " was lost with the last changes of the control group")
                                : CompletableFuture.completedFuture(null)));
    }

    /** A home that a restore has left behind leaves the tenant to the restored one, to which it will then give way. */
    private CompletableFuture<Void> giveUp(Shard shard, TenantRef tenant, String cause) {
        return context.directory()
                .wasShardLost(shard.id(), context.deadline())
                .thenCompose(
                        wasLost -> wasLost ? hasOtherHome(shard, tenant) : CompletableFuture.completedFuture(false))
                .thenCompose(hasOther -> {
                    TenantReplica here = shard.tenant(tenant.id());
                    boolean hasGivenWay = here != null
                            && here.ownership().active() == null
                            && here.ownership().leaving() == null;
                    return hasOther || hasGivenWay
                            ? CompletableFuture.completedFuture(null)
                            : shard.setAside(tenant, cause);
                });
    }

    private CompletableFuture<Boolean> hasOtherHome(Shard shard, TenantRef tenant) {
        TenantEntry entry = context.directory().cachedTenant(tenant.id());
        List<Integer> others = Stream.ofNullable(entry)
                .flatMap(known -> Stream.of(known.home(), known.wantedHome()))
                .filter(other -> other != shard.id() && isListed(other))
                .distinct()
                .toList();
        return RecordCopy.onEach(
                        others,
                        other -> context.groups()
                                .toLeader(
                                        other,
                                        Method.KEEP_HOME,
                                        new Address(other, tenant.id()).request(),
                                        context.deadline())
                                .thenApply(ByteReader::bool))
                .thenApply(answers -> answers.containsValue(true));
    }

    private boolean isListed(int shard) {
        return !context.directory().nodesOf(shard).isEmpty();
    }

    /**
     * With no epochs named, it only fails if the tenant is set aside here. One that was freed after a recovery
     * disagrees with any home that still asks.
     */
    private CompletableFuture<ByteWriter> answerForSlice(Address address, List<Long> epochs) {
        return shards.leader(address.shard())
                .latestEvenIfSetAside(address.tenant())
                .thenApply(tenant -> {
                    TenantReplica here = tenant.orElse(null);
                    if (here == null) {
                        return epochs.isEmpty() || epochs.getFirst() == 0;
                    }
                    if (here.isDropped() && !epochs.isEmpty()) {
                        return false;
                    }
                    if (here.whySetAside() != null) {
                        throw here.setAsideFailure();
                    }
                    return epochs.isEmpty() || here.slice().isAtOrPast(epochs);
                })
                .thenApply(new ByteWriter()::bool);
    }

    /** The former home has let go of its copy, so this shard had committed the move. */
    private CompletableFuture<ByteWriter> answerForSuccessor(
            int shardId, TenantRef ref, long move, @Nullable Policy policy) {
        Shard shard = shards.leader(shardId);
        return shard.latestIfAny(ref.id())
                .thenCompose(tenant -> tenant.map(TenantReplica::ownership)
                                .filter(here -> here.active() != null || here.lastMove() >= move)
                                .isPresent()
                        ? CompletableFuture.completedFuture(null)
                        : setAsideUnlessHomeIsElsewhere(shard, ref, policy))
                .thenApply(_ -> new ByteWriter());
    }

    /** The move may belong to a history that a restore has left behind. */
    private CompletableFuture<Void> setAsideUnlessHomeIsElsewhere(Shard shard, TenantRef ref, @Nullable Policy policy) {
        TenantEntry entry = context.directory().cachedTenant(ref.id());
        CompletableFuture<Collection<Standing>> others = entry == null
                ? CompletableFuture.completedFuture(List.of())
                : new Standings(context, entry, shard.id()).gather();
        return others.thenCompose(found -> {
            if (found.stream().anyMatch(Standing::isInOffice)) {
                return CompletableFuture.completedFuture(null);
            }
            return found.stream().anyMatch(Standing::isLeaving)
                    ? ServiceException.failed(Failure.UNAVAILABLE, "the tenant is moving to another shard")
                    : shard.setAside(ref, "its home was lost with the last entries of shard " + shard.id(), policy);
        });
    }
}

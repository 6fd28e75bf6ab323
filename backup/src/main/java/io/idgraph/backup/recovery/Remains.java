package io.idgraph.backup.recovery;

import io.idgraph.cluster.deletion.StopHome;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.Policy;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all the shards have of a tenant. */
record Remains(SortedMap<Integer, ShardRemains> shards) {
    /**
     * Asks the shards that the directory names, and those that they name in turn. So a home that stopped in mid-move is
     * found where it lies, and the move is never finished.
     *
     * @param stops whether each first sets the tenant aside for good, after which the answer cannot change
     */
    static CompletableFuture<Remains> survey(
            GroupCalls groups, Directory directory, TenantEntry tenant, boolean stops, long deadline) {
        return new Remains(new TreeMap<>()).complete(groups, directory, tenant, stops, deadline);
    }

    private CompletableFuture<Remains> complete(
            GroupCalls groups, Directory directory, TenantEntry tenant, boolean stops, long deadline) {
        HomeRemains home = home();
        List<Integer> unasked = Stream.of(
                        List.of(tenant.home(), tenant.wantedHome()),
                        tenant.wantedShards(),
                        shards.values().stream().map(ShardRemains::successor).toList(),
                        home == null
                                ? List.<Integer>of()
                                : List.copyOf(home.epochs().keySet()))
                .flatMap(List::stream)
                .distinct()
                .filter(shard -> shard != EpochHeader.NO_SHARD && !shards.containsKey(shard))
                .filter(shard -> !directory.nodesOf(shard).isEmpty())
                .toList();
        if (unasked.isEmpty()) {
            return CompletableFuture.completedFuture(this);
        }
        return (stops
                        ? tell(groups, tenant, Method.STOP_HOME, unasked, deadline)
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> Futures.all(unasked.stream()
                        .map(shard -> groups.toLeader(
                                        shard, Method.SURVEY_SLICE, new Address(shard, tenant.id()).request(), deadline)
                                .thenAccept(reply -> shards.put(shard, ShardRemains.read(reply))))
                        .toList()))
                .thenCompose(_ -> complete(groups, directory, tenant, stops, deadline));
    }

    /** Cannot be undone. */
    CompletableFuture<Void> free(GroupCalls groups, TenantEntry tenant, long deadline) {
        return tell(groups, tenant, Method.FREE_RECORDS, shards.keySet(), deadline);
    }

    private static CompletableFuture<Void> tell(
            GroupCalls groups, TenantEntry tenant, Method method, Collection<Integer> shards, long deadline) {
        return Futures.all(shards.stream()
                .map(shard -> groups.toLeader(
                        shard, method, new StopHome(new Address(shard, tenant.id()), tenant.seed()).encode(), deadline))
                .toList());
    }

    /** The one that has got furthest, or null if the home is lost. One that has arrived comes before the copy that it left. */
    @Nullable
    HomeRemains home() {
        return shards.values().stream()
                .filter(shard -> shard.home() != null)
                .max(Comparator.comparing(
                                (ShardRemains shard) -> Objects.requireNonNull(shard.home()),
                                Comparator.comparingLong(HomeRemains::position).thenComparingInt(HomeRemains::moves))
                        .thenComparing(ShardRemains::hasHomeInOffice))
                .map(ShardRemains::home)
                .orElse(null);
    }

    /** A home does not know when one of its slices is set aside, and one that is lost without trace sets nothing aside. */
    boolean isSetAside() {
        return home() == null || shards.values().stream().anyMatch(ShardRemains::isSetAside);
    }

    Remains requireSetAside() {
        if (!isSetAside()) {
            throw new ServiceException(Failure.CONFLICT, "the tenant is not set aside, so there is nothing to recover");
        }
        return this;
    }

    /** Whether the records, with the write sets that the home still has, show the home's position. */
    boolean recordsAgree() {
        HomeRemains home = home();
        return home != null
                && Objects.requireNonNull(shards.get(home.shard())).isSound()
                && home.epochs().entrySet().stream().allMatch(slice -> {
                    ShardRemains found = shards.get(slice.getKey());
                    return found != null
                            && found.isSound()
                            && (slice.getKey() == home.shard() || !found.hasHomeInOffice())
                            && HomeReplica.accepts(slice.getValue(), found.epoch());
                });
    }

    /** The highest position that any shard has seen. */
    long furthest() {
        return shards.values().stream().mapToLong(ShardRemains::furthest).max().orElse(0);
    }

    long bytes() {
        return shards.values().stream().mapToLong(ShardRemains::bytes).sum();
    }

    /** The home's, or else that of the shard which heard of the tenant last. */
    @Nullable
    Policy policy() {
        HomeRemains home = home();
        return home != null
                ? Objects.requireNonNull(shards.get(home.shard())).policy()
                : shards.values().stream()
                        .filter(shard -> shard.policy() != null)
                        .max(Comparator.comparingLong(ShardRemains::position))
                        .map(ShardRemains::policy)
                        .orElse(null);
    }
}

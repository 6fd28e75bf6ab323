package io.idgraph.control.leader;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.catalog.ApiKeys;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.Ask;
import io.idgraph.control.message.ClusterViews;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.LeaderTransfer;
import io.idgraph.control.placement.Sizing;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the calls that only the control leader can. */
public final class LeaderRequests {
    private static final long SHARDS_WAIT_MILLIS = 3_000;
    private static final long POLL_MILLIS = 25;
    private static final String TOO_MANY_TENANTS = "a cluster may have at most " + Catalog.TENANTS_MAX + " tenants";

    private final Loop loop;
    private final Coordinator coordinator;
    private final Catalog catalog;

    public LeaderRequests(Loop loop, Coordinator coordinator) {
        this.loop = loop;
        this.coordinator = coordinator;
        catalog = coordinator.catalog();
    }

    public CompletableFuture<ByteWriter> answer(Ask ask, long knownVersion, ByteReader in) {
        Supplier<ByteWriter> update = () -> Update.write(catalog, knownVersion);
        if (ask == Ask.HEARTBEAT) {
            List<LeaderTransfer> handovers = coordinator.hear(Report.read(in));
            int knownRoster = in.i32();
            return coordinator
                    .whenCaughtUp()
                    .thenApply(_ -> coordinator
                            .roster()
                            .writeUnlessKnown(knownRoster, update.get().list(handovers, LeaderTransfer::writeTo)));
        }
        return coordinator.unlessBusy(() -> coordinator
                .barrier()
                .thenCompose(_ -> perform(ask, knownVersion, in))
                .thenApply(_ -> ask == Ask.VIEW ? ClusterViews.write(coordinator.view(), update.get()) : update.get()));
    }

    private CompletableFuture<Void> perform(Ask ask, long knownVersion, ByteReader in) {
        return switch (ask) {
            case ENSURE_TENANTS ->
                ensureTenants(undeleted(in.list(ByteReader::string), knownVersion), in.smallVarint());
            case CREATE_KEY -> createKey(KeyEntry.read(in), knownVersion);
            case CHANGE_TENANT -> commit(Change.read(in));
            case BEGIN_RESTORE -> beginRestore((Change.RestoreAsked) Change.read(in));
            case REVOKE_KEY -> commit(new Change.KeyRevoked(KeyHash.read(in)));
            case DECOMMISSION -> commit(new Change.NodeDraining(in.string()));
            default -> CompletableFuture.completedFuture(null);
        };
    }

    private CompletableFuture<Void> ensureTenants(List<String> names, int partitions) {
        Sizing.requireRoomFor(partitions, catalog.activeNodeCount());
        require(!catalog.openShards().isEmpty(), Failure.UNAVAILABLE, "the cluster has no shard yet");
        List<Change> changes =
                names.stream().map(name -> asked(name, partitions)).toList();
        return coordinator.commit(changes).thenCompose(_ -> {
            require(names.stream().allMatch(name -> catalog.tenant(name) != null), Failure.CONFLICT, TOO_MANY_TENANTS);
            return Futures.all(names.stream()
                    .map(name -> awaitShards(() -> catalog.tenant(name), loop.millis() + SHARDS_WAIT_MILLIS))
                    .toList());
        });
    }

    private CompletableFuture<Void> beginRestore(Change.RestoreAsked asked) {
        require(!catalog.openShards().isEmpty(), Failure.UNAVAILABLE, "the cluster has no shard yet");
        require(catalog.tenants().size() < Catalog.TENANTS_MAX, Failure.CONFLICT, TOO_MANY_TENANTS);
        return commit(asked.at(coordinator.chooseHome(asked.partitions())))
                .thenCompose(
                        _ -> awaitShards(() -> catalog.restoreOf(asked.name()), loop.millis() + SHARDS_WAIT_MILLIS));
    }

    /** A late copy of a request must not bring back a tenant that has been deleted since. */
    private List<String> undeleted(List<String> names, long knownVersion) {
        return names.stream()
                .filter(name -> !catalog.ended().wasDeletedAfter(name, knownVersion))
                .toList();
    }

    private Change asked(String name, int partitions) {
        TenantRecord known = catalog.tenant(name);
        return known == null
                ? new Change.TenantAsked(name, loop.random().nextLong(), coordinator.chooseHome(partitions), partitions)
                : new Change.PartitionsAsked(known.entry().id(), partitions);
    }

    /** The wish is saved either way. Waiting lets a new tenant start out spread, with nothing to move. */
    private CompletableFuture<Void> awaitShards(Supplier<@Nullable TenantRecord> latest, long deadline) {
        TenantRecord tenant = latest.get();
        if (tenant != null && tenant.entry().wantedShards().size() < tenant.partitions() && loop.millis() < deadline) {
            coordinator.hurry();
            return Futures.sleep(loop, POLL_MILLIS).thenCompose(_ -> awaitShards(latest, deadline));
        }
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> createKey(KeyEntry key, long knownVersion) {
        require(
                !catalog.ended().wasDeletedAfter(key.tenant(), knownVersion),
                Failure.UNAVAILABLE,
                "a tenant of this name has just been deleted");
        require(
                key.tenant().equals(KeyEntry.EVERY_TENANT) || catalog.tenant(key.tenant()) != null,
                Failure.UNKNOWN_TENANT,
                "there is no tenant named " + key.tenant());
        return commit(new Change.KeyCreated(key))
                .thenRun(() -> require(
                        catalog.keys().find(key.hash()) != null,
                        Failure.CONFLICT,
                        "a tenant may have at most " + ApiKeys.PER_TENANT_MAX + " keys, and a cluster "
                                + ApiKeys.TOTAL_MAX));
    }

    private CompletableFuture<Void> commit(Change change) {
        return coordinator.commit(List.of(change));
    }

    private static void require(boolean condition, Failure failure, String message) {
        if (!condition) {
            throw new ServiceException(failure, message);
        }
    }
}

package io.idgraph.control.leader;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ApiKeys;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.ClusterViews;
import io.idgraph.control.message.ControlRequest;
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
import java.util.stream.Stream;

/** Answers the calls that only the control leader can. */
public final class LeaderRequests {
    private static final long SHARDS_WAIT_MILLIS = 3_000;
    private static final long POLL_MILLIS = 25;

    private final Loop loop;
    private final Coordinator coordinator;
    private final Catalog catalog;
    private final FreedNames freed;

    public LeaderRequests(Loop loop, Coordinator coordinator, FreedNames freed) {
        this.freed = freed;
        this.loop = loop;
        this.coordinator = coordinator;
        catalog = coordinator.catalog();
    }

    public Catalog catalog() {
        return catalog;
    }

    public CompletableFuture<ByteWriter> answer(ControlRequest ask, long knownVersion, ByteReader in) {
        if (ask == ControlRequest.MORE_CHANGES) {
            return CompletableFuture.completedFuture(Update.write(catalog, knownVersion));
        }
        if (ask == ControlRequest.HEARTBEAT) {
            Report report = Report.read(in);
            int knownRoster = in.i32();
            if (report.load() != null && in.remaining() > 0) {
                report = report.withLoad(report.load().withEndFrom(in));
            }
            return answerHeartbeat(report, knownRoster, knownVersion);
        }
        String account = ask == ControlRequest.CREATE_KEY || ask == ControlRequest.REVOKE_KEY
                ? ask + " " + in.string()
                : WaitingRequests.SHARED;
        return coordinator
                .requests()
                .unlessBusy(
                        account,
                        () -> coordinator
                                .whenCaughtUp()
                                .thenCompose(_ -> coordinator.barrier())
                                .thenCompose(_ -> {
                                    // Such a copy would take no update. The node's next heartbeat mends that.
                                    if (knownVersion > catalog.version()) {
                                        throw ServiceException.tryOtherNode();
                                    }
                                    return perform(ask, knownVersion, in);
                                })
                                .thenApply(_ -> Update.write(catalog, knownVersion))
                                .thenApply(out -> ask == ControlRequest.VIEW
                                        ? ClusterViews.write(coordinator.view(), out)
                                        : out));
    }

    private CompletableFuture<ByteWriter> answerHeartbeat(Report report, int knownRoster, long knownVersion) {
        return coordinator
                .whenCaughtUp()
                .thenCompose(_ -> coordinator.overtake(knownVersion, report.controlGeneration()))
                .thenApply(_ -> {
                    List<LeaderTransfer> handovers = coordinator.hear(report, knownVersion);
                    ByteWriter out = Update.write(catalog, knownVersion)
                            .list(handovers, LeaderTransfer::writeTo)
                            .bool(coordinator.isEveryNodeAccountedFor())
                            .bool(coordinator.lacksLoadsOf(report));
                    return coordinator.roster().writeUnlessKnown(knownRoster, out);
                });
    }

    private CompletableFuture<Void> perform(ControlRequest ask, long knownVersion, ByteReader in) {
        return switch (ask) {
            case ENSURE_TENANTS -> ensureTenants(in.list(ByteReader::string));
            case WIDEN_TENANT -> widenTenant(in.smallVarint(), in.smallVarint());
            case MAKE_STAND_INS -> makeStandIns(in);
            case CREATE_KEY -> createKey(KeyEntry.read(in), knownVersion);
            case RECOVER_TENANT -> commitUnlessNameWaits(in.list(Change::read));
            case REVOKE_KEY -> commit(new Change.KeyRevoked(KeyHash.read(in)));
            case DECOMMISSION -> commit(new Change.NodeDraining(in.string()));
            default -> CompletableFuture.completedFuture(null);
        };
    }

    private CompletableFuture<Void> ensureTenants(List<String> names) {
        require(!catalog.openShards().isEmpty(), Failure.UNAVAILABLE, "the cluster has no shard yet");
        return awaitHomes(names, loop.millis() + SHARDS_WAIT_MILLIS)
                .thenCompose(_ -> freed.tryToFree(names))
                .thenCompose(_ -> commitTenants(names));
    }

    /** A new leader does not know at once which shards are alive. */
    private CompletableFuture<Void> awaitHomes(List<String> names, long deadline) {
        if (names.stream().allMatch(name -> catalog.tenant(name) != null) || coordinator.canChooseHome()) {
            return CompletableFuture.completedFuture(null);
        }
        require(loop.millis() < deadline, Failure.UNAVAILABLE, "no shard has a leader");
        return Futures.sleep(loop, POLL_MILLIS).thenCompose(_ -> awaitHomes(names, deadline));
    }

    /** Leaves out the names that wait for a restore or for a deleted tenant. Failing would hold up the others. */
    private CompletableFuture<Void> commitTenants(List<String> wanted) {
        List<String> names = wanted.stream()
                .filter(name -> freed.isFree(name) && catalog.standIn(name) == null)
                .toList();
        if (names.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return coordinator
                .commit(names.stream().map(this::asked).toList())
                .thenRun(() -> require(
                        names.stream().allMatch(name -> catalog.tenant(name) != null),
                        Failure.CONFLICT,
                        "a cluster may have at most " + Catalog.TENANTS_MAX + " tenants"));
    }

    private Change asked(String name) {
        int home = coordinator.chooseHome();
        return new Change.TenantAsked(name, loop.random().nextLong(), home, 1);
    }

    private CompletableFuture<Void> commitUnlessNameWaits(List<Change> changes) {
        return freed.tryToFree(changes.stream().flatMap(this::nameTakenBy).toList())
                .thenCompose(_ -> coordinator.commit(changes.stream()
                        .filter(change -> nameTakenBy(change).allMatch(freed::isFree))
                        .toList()));
    }

    /** A recovery stops the tenant that it replaces by itself. */
    private Stream<String> nameTakenBy(Change change) {
        return change instanceof Change.StandInOpened opened && opened.replaces() == StandIns.NO_TENANT
                ? Stream.ofNullable(catalog.tenant(opened.standIn()))
                        .map(standIn -> standIn.entry().clientName())
                : Stream.empty();
    }

    private CompletableFuture<Void> widenTenant(int tenant, int partitions) {
        Sizing.requireRoomFor(partitions, catalog.activeNodeCount());
        return commit(new Change.PartitionsAsked(tenant, partitions))
                .thenCompose(_ -> awaitShards(tenant, loop.millis() + SHARDS_WAIT_MILLIS));
    }

    /** The wish is saved either way. Waiting lets a new tenant start out spread, with nothing to move. */
    private CompletableFuture<Void> awaitShards(int id, long deadline) {
        TenantRecord tenant = catalog.tenant(id);
        if (tenant != null && tenant.entry().wantedShards().size() < tenant.partitions() && loop.millis() < deadline) {
            coordinator.hurry();
            return Futures.sleep(loop, POLL_MILLIS).thenCompose(_ -> awaitShards(id, deadline));
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Each begins on one shard. The planner gives it the rest, as it does for {@code partitions}. */
    private CompletableFuture<Void> makeStandIns(ByteReader in) {
        if (!coordinator.canChooseHome()) {
            throw ServiceException.tryOtherNode();
        }
        return coordinator
                .commit(in.list(item -> standIn(item.smallVarint(), StandIns.Wish.read(item))))
                .thenRun(coordinator::hurry);
    }

    private Change standIn(int id, StandIns.Wish wish) {
        int shards = Math.max(wish.shardsMin(), coordinator.homes().shardsFor(wish.bytes()));
        int home = coordinator.homes().next((double) wish.bytes() / shards);
        String name = wish.name() + TenantEntry.STAND_IN_SUFFIX;
        var entry = new TenantEntry(id, name, wish.seed(), wish.lineage(), home, home, List.of(home), wish.quota());
        return new Change.StandInMade(new TenantRecord(entry, shards, 0), wish.replaces());
    }

    private CompletableFuture<Void> createKey(KeyEntry key, long knownVersion) {
        if (key.tenant().equals(KeyEntry.EVERY_TENANT)) {
            return commit(new Change.KeyCreated(key)).thenRun(() -> requireMade(key));
        }
        int tenant = holderOf(key.tenant());
        require(
                !mayHaveChangedHands(key.tenant(), knownVersion),
                Failure.UNAVAILABLE,
                "the tenant " + key.tenant() + " may have been deleted and made again since this call began");
        return commit(new Change.TenantKeyCreated(tenant, key)).thenRun(() -> {
            require(holderOf(key.tenant()) == tenant, Failure.UNAVAILABLE, "the tenant has just been replaced");
            requireMade(key);
        });
    }

    private int holderOf(String name) {
        TenantRecord holder = catalog.tenant(name);
        if (holder == null) {
            throw new ServiceException(Failure.UNKNOWN_TENANT, "there is no tenant named " + name);
        }
        return holder.entry().id();
    }

    /** A request means the tenant that had the name in its sender's copy of the catalog. */
    private boolean mayHaveChangedHands(String name, long sinceVersion) {
        if (catalog.deleted().eraOf(name) == 0) {
            return false;
        }
        List<Change> missed = catalog.changesAfter(sinceVersion);
        return missed == null
                || missed.stream()
                        .anyMatch(change -> change.withoutDate() instanceof Change.TenantDeleted(var deletion)
                                && deletion.name().equals(name));
    }

    private void requireMade(KeyEntry key) {
        require(
                catalog.keys().findRevoked(key.id()) == null,
                Failure.CONFLICT,
                "the key that this request made has been revoked");
        require(
                catalog.keys().find(key.hash()) != null,
                Failure.CONFLICT,
                "a tenant may have at most " + ApiKeys.PER_TENANT_MAX + " keys, and a cluster " + ApiKeys.TOTAL_MAX);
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

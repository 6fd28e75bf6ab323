package io.idgraph.control.node;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.Leaps;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.placement.Sizing;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Asks the control group for the changes to stand-ins, and reads the outcome from this node's copy of the catalog. */
final class LocalStandIns implements StandIns {
    private static final long POLL_MILLIS = 50;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final Batches<Consumer<ByteWriter>> wishes;
    private final Batches<Change> endings;

    LocalStandIns(Loop loop, CatalogCopy copy, ControlLink link) {
        this.loop = loop;
        this.copy = copy;
        this.link = link;
        wishes = new Batches<>(
                link,
                (all, deadline) -> link.askLeader(
                        ControlRequest.MAKE_STAND_INS, out -> out.list(all, Consumer::accept), deadline));
        endings = new Batches<>(
                link,
                (all, deadline) -> link.commit(deadline, all.toArray(Change[]::new))
                        .thenCompose(_ -> link.spread(
                                link.members(),
                                ControlRequest.CATCH_UP,
                                _ -> {},
                                loop.millis() + ControlLink.SPREAD_MILLIS)));
    }

    /** The ID is drawn here, so that a repeat of the request does nothing, and a rival's stand-in is told from this one. */
    @Override
    public CompletableFuture<TenantEntry> make(Wish wish, long deadline) {
        Sizing.requireRoomFor(wish.shardsMin(), copy.catalog().activeNodeCount());
        int id = unusedId();
        return wishes.add(out -> wish.writeTo(out.varint(id)), deadline)
                .thenCompose(_ -> isAnothers(id, wish.name()) ? make(wish, deadline) : awaitShards(id, wish, deadline));
    }

    /** Among tens of thousands of random IDs, two are likely to be equal. */
    private int unusedId() {
        int id = Leaps.anyId(loop.random());
        return copy.catalog().isUsed(id) ? unusedId() : id;
    }

    private boolean isAnothers(int id, String name) {
        TenantRecord holder = copy.catalog().tenant(id);
        return holder != null && !holder.entry().clientName().equals(name);
    }

    @Override
    public CompletableFuture<TenantEntry> makeBeside(TenantEntry tenant, int home, long deadline) {
        List<Integer> shards = tenant.wantedShards().stream()
                .filter(shard -> copy.catalog().group(shard) != null)
                .toList();
        var entry = new TenantEntry(
                unusedId(),
                tenant.name() + TenantEntry.STAND_IN_SUFFIX,
                tenant.seed(),
                tenant.lineage(),
                home,
                home,
                shards.isEmpty() ? List.of(home) : shards);
        return link.commit(deadline, new Change.StandInMade(new TenantRecord(entry, 1, 0), tenant.id()))
                .thenApply(_ -> {
                    if (copy.catalog().tenant(entry.id()) == null || isAnothers(entry.id(), tenant.name())) {
                        throw overtaken(tenant.name());
                    }
                    return entry;
                });
    }

    @Override
    public CompletableFuture<Void> open(TenantEntry standIn, int partitions, List<KeyEntry> keys, long deadline) {
        return open(standIn, new Change.StandInOpened(standIn.id(), NO_TENANT, false, partitions, keys), deadline);
    }

    @Override
    public CompletableFuture<Void> replace(
            TenantEntry standIn, int tenant, int partitions, boolean keepsOld, long deadline) {
        return open(standIn, new Change.StandInOpened(standIn.id(), tenant, keepsOld, partitions, List.of()), deadline);
    }

    private CompletableFuture<Void> open(TenantEntry standIn, Change.StandInOpened opened, long deadline) {
        return endings.add(opened, deadline).thenRun(() -> {
            TenantRecord named = copy.catalog().tenant(standIn.clientName());
            if (named == null
                    && opened.replaces() == NO_TENANT
                    && copy.catalog().tenant(standIn.id()) != null) {
                throw LocalDeletions.nameHeldBack(standIn.clientName());
            }
            if (named == null || named.entry().id() != standIn.id()) {
                throw overtaken(standIn.clientName());
            }
        });
    }

    @Override
    public CompletableFuture<Void> giveUp(TenantEntry standIn, long deadline) {
        return endings.add(new Change.StandInGivenUp(standIn.id()), deadline);
    }

    @Override
    public List<TenantEntry> ofRestores() {
        return copy.catalog().standIns().stream()
                .map(TenantRecord::entry)
                .filter(standIn -> copy.catalog().tenant(standIn.clientName()) == null)
                .toList();
    }

    private CompletableFuture<TenantEntry> awaitShards(int id, Wish wish, long deadline) {
        TenantRecord made = copy.catalog().tenant(id);
        if (made == null
                || !made.entry().clientName().equals(wish.name())
                || !made.entry().isStandIn()) {
            throw whyNotMade(wish);
        }
        if (made.entry().wantedShards().size() >= made.partitions()) {
            return CompletableFuture.completedFuture(made.entry());
        }
        if (loop.millis() + POLL_MILLIS >= deadline) {
            Futures.detach(giveUp(made.entry(), loop.millis() + ControlLink.SPREAD_MILLIS));
            throw new ServiceException(
                    Failure.UNAVAILABLE,
                    "the cluster found no " + made.partitions()
                            + " shards with room for the tenant; see idgraph status");
        }
        link.refreshSoon();
        return Futures.sleep(loop, POLL_MILLIS).thenCompose(_ -> awaitShards(id, wish, deadline));
    }

    private ServiceException whyNotMade(Wish wish) {
        if (wish.replaces() == NO_TENANT && copy.catalog().tenant(wish.name()) != null) {
            return new ServiceException(Failure.CONFLICT, "a tenant named " + wish.name() + " exists");
        }
        return wish.replaces() == NO_TENANT && copy.catalog().tenants().size() >= Catalog.TENANTS_MAX
                ? new ServiceException(
                        Failure.CONFLICT, "a cluster may have at most " + Catalog.TENANTS_MAX + " tenants")
                : overtaken(wish.name());
    }

    private static ServiceException overtaken(String name) {
        return new ServiceException(Failure.CONFLICT, "another restore or recovery of " + name + " has taken over");
    }
}

package io.idgraph.control.node;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the catalog. It only moves forward, is kept on disk, and tells the network where nodes are. */
public final class CatalogCopy {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCopy.class);
    private static final long SAVE_REST_MILLIS = 200;
    private static final long SAVE_REST_MILLIS_MAX = 700;

    private final Network network;
    private final CatalogFile file;
    private final PacedJob saves;
    private volatile Catalog catalog;
    private List<ShardEntry> ownGroups = List.of();
    private long ownGroupsVersion;
    private long savedVersion;
    private boolean saveFailed;

    public CatalogCopy(Platform platform) {
        network = platform.network();
        file = new CatalogFile(platform.disk());
        catalog = file.load();
        savedVersion = catalog.version();
        saves = new PacedJob(platform.loop(), this::saveRestMillis, this::writeFile);
        learnAllAddresses();
    }

    /** May be called from any thread. */
    public Catalog catalog() {
        return catalog;
    }

    /** The groups that have a replica on this node. */
    List<ShardEntry> ownGroups() {
        if (ownGroupsVersion != catalog.version()) {
            ownGroupsVersion = catalog.version();
            ownGroups = catalog.groups().stream()
                    .filter(group -> group.replicas().contains(network.localNode()))
                    .toList();
        }
        return ownGroups;
    }

    /** Updates may come late, twice, or from a node that is behind. */
    void take(Update update) {
        switch (update) {
            case Update.Delta(long after, List<Change> changes) -> {
                long version = after;
                for (Change change : changes) {
                    if (version == catalog.version()) {
                        apply(change);
                    }
                    version = change.versionAfter(version);
                }
            }
            case Update.Whole(Catalog whole) -> {
                if (whole.version() > catalog.version()) {
                    catalog = whole;
                    learnAllAddresses();
                }
            }
        }
        Futures.detach(save());
    }

    /** Tells whether the copy as it is now reached the disk. */
    CompletableFuture<Boolean> save() {
        return savedVersion == catalog.version() ? CompletableFuture.completedFuture(true) : saves.next();
    }

    /** The file is written whole, so a large one is written less often. */
    private long saveRestMillis() {
        return Math.max(
                SAVE_REST_MILLIS,
                Math.min(SAVE_REST_MILLIS_MAX, catalog.tenants().size() / 20));
    }

    private void apply(Change change) {
        catalog.apply(change);
        if (change instanceof Change.NodeJoined joined) {
            learn(joined.info());
        }
    }

    private CompletableFuture<?> writeFile() {
        long version = catalog.version();
        if (version == savedVersion) {
            return CompletableFuture.completedFuture(null);
        }
        return file.save(catalog).handle((_, thrown) -> {
            if (thrown == null) {
                savedVersion = version;
            } else if (!saveFailed) {
                LOG.warn("Could not save the directory, and will keep trying: {}", thrown.toString());
            }
            saveFailed = thrown != null;
            if (saveFailed) {
                // A disk that is full or failing is no internal error.
                throw new ServiceException(Failure.UNAVAILABLE, "the directory could not be saved");
            }
            return null;
        });
    }

    private void learnAllAddresses() {
        catalog.nodes().forEach(node -> learn(node.info()));
    }

    private void learn(NodeInfo node) {
        network.learn(node.id(), node.address());
    }
}

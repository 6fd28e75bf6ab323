package io.idgraph.control.node;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.identity.IdentityScreen;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the catalog. It only moves forward, is kept on disk, and tells the network where nodes are. */
public final class CatalogCopy {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogCopy.class);
    private static final long SAVE_REST_MILLIS = 200;

    private final Network network;
    private final CatalogFile file;
    private final PacedJob saves;
    private final long activeAtStart;

    private volatile Catalog catalog;
    private List<ShardEntry> ownGroups = List.of();
    private long ownGroupsVersion;

    private volatile boolean outsider;
    private volatile long awaitedVersion;
    private IntConsumer levelListener = _ -> {};
    private boolean isNewcomer;
    private boolean awaitsLeader;
    private boolean foundRetired;
    private boolean foundUnretired;
    private long forkedVersion = -1;
    private long edits;
    private long savedEdits;
    private long editOfJoin;
    private boolean saveFailed;

    public CatalogCopy(Platform platform) {
        network = platform.network();
        file = new CatalogFile(platform.disk());
        CatalogFile.Content saved = file.load();
        catalog = saved.catalog();
        NodeEntry own = catalog.node(network.localNode());
        isNewcomer = saved.isNewcomer();
        awaitsLeader = isNewcomer;
        activeAtStart = own == null || isNewcomer ? Long.MAX_VALUE : own.isActive() ? catalog.version() : 0;

        outsider = lacksSelf();
        saves = new PacedJob(platform.loop(), () -> SAVE_REST_MILLIS, this::writeFile);
        learnAllAddresses();
    }

    /** May be called from any thread. */
    public Catalog catalog() {
        return catalog;
    }

    /** The listener gets the catalog's level after each update, before that is saved or passed on. */
    public void reportLevelTo(IntConsumer listener) {
        levelListener = listener;
        listener.accept(catalog.level());
    }

    /** Whether this node has left the cluster, has yet to join or is far behind, so that it may lack news. Any thread. */
    boolean isOutsider() {
        return outsider || catalog.version() < awaitedVersion;
    }

    private boolean lacksSelf() {
        return catalog.node(network.localNode()) == null || catalog.isRetired(network.localNode());
    }

    long activeAtStart() {
        return activeAtStart;
    }

    /** Whether the control leader has answered, and always with this ID retired. So it was another process that left. */
    boolean startedAfterRetirement() {
        return foundRetired && !foundUnretired;
    }

    /** Only a copy that is fresh from the leader shows that this disk has joined: a peer's may list the ID's last one. */
    void leaderAnswered() {
        awaitedVersion = 0;
        foundRetired = catalog.isRetired(network.localNode());
        foundUnretired |= !foundRetired;
        if (awaitsLeader || (isNewcomer && !lacksSelf())) {
            isNewcomer &= lacksSelf();
            awaitsLeader = false;
            editOfJoin = ++edits;
            Futures.detach(save());
        }
    }

    /** Meanwhile a restart would take the disk for a new one, which may join even after a decommission. */
    boolean isSavingJoin() {
        return savedEdits < editOfJoin;
    }

    /** Whether no control leader of its present cluster has ever answered this disk. */
    boolean awaitsLeader() {
        return awaitsLeader;
    }

    /** For a copy that may be of the cluster before a restore. */
    void awaitLeader() {
        if (!awaitsLeader) {
            awaitsLeader = true;
            edits++;
            Futures.detach(save());
        }
    }

    /** The groups that have a replica on this node. */
    List<ShardEntry> ownGroups() {
        if (ownGroupsVersion != catalog.layoutVersion()) {
            ownGroupsVersion = catalog.layoutVersion();
            ownGroups = catalog.groups().stream()
                    .filter(group -> group.replicas().contains(network.localNode()))
                    .toList();
        }
        return ownGroups;
    }

    /** The nodes of those groups, some more than once. */
    Stream<String> mates() {
        return ownGroups().stream().flatMap(group -> group.replicas().stream());
    }

    /** Updates may come late, twice, or from a node that is behind. */
    void take(Update update) {
        if (showsFork(update)) {
            if (forkedVersion != catalog.version()) {
                // The fork screen acts at handshakes, and these were made before the fork showed.
                network.disconnectAll();
            }
            forkedVersion = catalog.version();
        } else {
            takeFromAnyHistory(update);
        }
    }

    boolean showsFork(Update update) {
        return switch (update) {
            case Update.Delta _, Update.Partial _ -> false;
            case Update.Whole(Catalog whole) -> whole.hasSkipped(catalog.version());
            case Update.Withheld withheld -> withheld.skipped() == catalog.version();
        };
    }

    /** Its keys are not trusted until it has that version, or the leader has answered. */
    void noteFarBehind(long version) {
        awaitedVersion = Math.max(awaitedVersion, version);
    }

    /** Whether it has refused an update from another history, and so stays behind whatever it is told. */
    boolean isForked() {
        return forkedVersion == catalog.version();
    }

    public List<Problem> problems() {
        return isForked()
                ? List.of(new Problem(
                        IdentityScreen.FORKED_HISTORY,
                        "its directory has changes that the control group has lost. " + IdentityScreen.FORK_REMEDY))
                : List.of();
    }

    void takeFromAnyHistory(Update update) {
        long before = catalog.version();
        switch (update) {
            case Update.Delta delta -> delta.forEachNewTo(catalog, this::apply);
            case Update.Partial partial -> partial.first().forEachNewTo(catalog, this::apply);
            case Update.Withheld _ -> {}
            case Update.Whole(Catalog whole) -> {
                if (whole.version() > catalog.version()) {

                    catalog = whole;
                    learnAllAddresses();
                }
            }
        }
        if (catalog.version() != before) {
            levelListener.accept(catalog.level());

            outsider = lacksSelf();
            edits++;
        }
        Futures.detach(save());
    }

    boolean isSaved() {
        return savedEdits == edits;
    }

    /** Tells whether the copy as it is now reached the disk. */
    CompletableFuture<Boolean> save() {
        return isSaved() ? CompletableFuture.completedFuture(true) : saves.next();
    }

    private void apply(Change change) {
        catalog.apply(change);
        if (change instanceof Change.NodeJoined joined) {
            learn(joined.info());
        } else if (change instanceof Change.NodeRejoined rejoined) {
            learn(rejoined.info());
        }
    }

    private CompletableFuture<?> writeFile() {
        long written = edits;
        if (written == savedEdits) {
            return CompletableFuture.completedFuture(null);
        }
        return file.save(new CatalogFile.Content(catalog, isNewcomer || awaitsLeader))
                .handle((_, thrown) -> {
                    if (thrown == null) {
                        savedEdits = written;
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

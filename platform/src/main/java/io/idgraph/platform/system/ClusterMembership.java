package io.idgraph.platform.system;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Problem;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which node of which cluster a data directory is. A directory never changes clusters. An empty one joins the cluster
 * that most of its seeds are in, and exchanges no message with a member of any until then.
 */
public final class ClusterMembership {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMembership.class);

    private final Path directory;
    private final String node;
    private final ClusterChoice choice;
    private final Map<String, Hello> unsavedPeers = new TreeMap<>();
    private ClusterId cluster;
    private Lineage lineage = Lineage.NONE;
    private @Nullable ClusterFile saved;
    private boolean saveFailed;

    private ClusterMembership(Path directory, String node, Set<String> seeds, ClusterId cluster) {
        this.directory = directory;
        this.node = node;
        this.choice = new ClusterChoice(
                seeds.stream().filter(seed -> !seed.equals(node)).collect(Collectors.toSet()));
        this.cluster = cluster;
    }

    /** Lets the directory found a cluster, and keeps it from joining one that has had a founder of its name. */
    public static void format(Path directory) throws IOException {
        ClusterFile.FORMATTED.save(directory);
    }

    /**
     * The caller must hold the directory's lock.
     *
     * @param upgradeMark for data from before clusters had IDs: a number that only this cluster's nodes can derive from
     *     their data, or 0 if it has none to derive it from
     */
    public static ClusterMembership open(Path directory, String node, Set<String> seeds, OptionalLong upgradeMark)
            throws IOException {
        ClusterFile file = ClusterFile.load(directory);
        ClusterId cluster;
        if (file == null) {
            cluster = upgradeMark.isPresent() ? ClusterId.upgraded(upgradeMark.getAsLong()) : ClusterId.NONE;
        } else if (file.equals(ClusterFile.FORMATTED)) {
            if (!seeds.contains(node)) {
                // It would pass for the founder's first disk, and found that one's groups again.
                throw new IOException(directory + " was prepared with init to found a cluster, but the seeds leave out "
                        + node + ". To join a cluster, start with an empty directory");
            }
            cluster = ClusterId.foundedBy(seeds, node, new SecureRandom().nextLong(1, Long.MAX_VALUE));
            // Peers will remember the mark, so it may never be drawn again.
            file = new ClusterFile(node, cluster, Lineage.NONE);
            file.save(directory);
        } else if (file.node().equals(node)) {
            cluster = file.cluster();
        } else {
            throw new IOException(directory + " holds the data of node " + file.node() + ", not of " + node);
        }
        var membership = new ClusterMembership(directory, node, seeds, cluster);
        membership.saved = file;
        membership.lineage = (file == null ? Lineage.NONE : file.lineage())
                .foundIn(FileDisk.identityOf(directory.resolve(Disk.IDENTITY_NAME)));
        membership.save();
        return membership;
    }

    String node() {
        return node;
    }

    ClusterId cluster() {
        return cluster;
    }

    Lineage lineage() {
        return lineage;
    }

    /** Both ends have let the other in. */
    void connected(Hello peer) {
        if (lineage.origin().source() == 0 && peer.origin().source() == 0) {
            unsavedPeers.put(peer.node(), peer);
        } else {
            unsavedPeers.remove(peer.node());
            lineage = lineage.havingMet(peer);
            save();
        }
    }

    /** Once the loop has ended. Saves what only a copy of this directory would need, which is worth no wait before. */
    public void saveAtStop() {
        unsavedPeers.values().forEach(peer -> lineage = lineage.havingMet(peer));
        save();
    }

    /** Learns what there is to learn from a node that has proved that it knows the cluster secret. */
    void meet(String peer, ClusterId theirs, boolean wasDialed, long nowMillis) {
        if (cluster.isKnown()) {
            cluster = cluster.agreesWith(theirs) ? cluster.with(theirs) : cluster;
        } else if (choice.isSettledBy(peer, theirs, wasDialed, nowMillis)) {
            cluster = theirs;
            LOG.info("Joining the cluster {}", cluster);
        }
        save();
    }

    List<Problem> problems() {
        return cluster.isKnown() ? List.of() : choice.problems();
    }

    /** What a full disk does not take is tried again later, and can be learned again. */
    void save() {
        var file = new ClusterFile(node, cluster, lineage);
        try {
            if (!file.equals(saved)) {
                file.save(directory);
                saved = file;
            }
        } catch (IOException e) {
            if (!saveFailed) {
                LOG.warn("Could not save the cluster's ID, and will keep trying: {}", e.toString());
            }
            saveFailed = true;
        }
    }
}

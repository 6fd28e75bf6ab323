package io.idgraph.control.identity;

import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.platform.Network;
import io.idgraph.platform.PeerScreen;
import io.idgraph.wire.ByteReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two identities, and two histories of one, from talking, and keeps out a release that cannot run at the cluster's
 * level. Neither side stops or deletes anything.
 */
public final class IdentityScreen implements PeerScreen {
    public static final String FORKED_HISTORY = "forked_history";

    public static final String FORK_REMEDY =
            "Several disks have gone back unmarked. Stop all nodes, empty those whose history is not wanted, and run idgraph mark-restored --token on the others";

    private static final String START_EMPTY =
            "Stop the node that does not belong, or start it on an empty directory, without init";

    private static final String WRONG_RELEASE = "wrong_release";

    private static final String STOP_ALL =
            "runs an earlier release at level 1, which this release cannot run beside. Stop all nodes, and then start them all with this release. "
                    + "To upgrade without a stop, first bring all nodes to 0.5.1 and run idgraph upgrade finalize";

    private final Identity identity;
    private final Supplier<Catalog> directory;
    private final Map<String, Levels> levelsOfPeers = new TreeMap<>();

    private Consumer<String> onFork = _ -> {};

    public IdentityScreen(Identity identity, Supplier<Catalog> directory) {
        this.identity = identity;
        this.directory = directory;
    }

    /** The listener gets each peer that has another history, whichever end has seen that. */
    public void reportForksTo(Consumer<String> listener) {
        onFork = listener;
    }

    @Override
    public void refusedBy(String peer, String kind) {
        noteIfForked(peer, kind);
    }

    private void noteIfForked(String peer, String kind) {
        if (kind.equals(FORKED_HISTORY)) {
            onFork.accept(peer);
        }
    }

    /** Those that may have been let in at an earlier level, and cannot run at the present one. */
    public List<String> outdatedPeers() {
        return levelsOfPeers.entrySet().stream()
                .filter(peer -> !peer.getValue().contains(identity.current()))
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public byte @Nullable [] describeSelf() {
        Greeting own = greeting();
        return own == null ? null : own.toBytes();
    }

    @Override
    public boolean passes(Network.Lane lane) {
        return lane == Network.Lane.RESTORE || !identity.isSealed();
    }

    @Override
    public @Nullable Objection objectionTo(String peer, ByteReader description, boolean wasDialed) {
        Greeting own = greeting();
        Greeting theirs = Greeting.read(description);
        if (own == null) {
            return Objection.LATER;
        }
        // Founders of two releases begin at the later one's oldest level.
        boolean areFounding = own.directoryVersion() == 0 && theirs.directoryVersion() == 0;
        int level = Math.max(own.level(), areFounding ? theirs.level() : theirs.provenLevel());
        if (!areFounding && theirs.runsAtFirstLevel() && directory.get().level() == Levels.FIRST) {
            return new Objection(WRONG_RELEASE, STOP_ALL);
        }
        if (!theirs.levels().opens(level)) {
            return new Objection(WRONG_RELEASE, "is refused: " + theirs.levels().whyNot("the cluster", level));
        }
        if (!own.levels().opens(level)) {
            return new Objection(
                    WRONG_RELEASE, "refuses this node: " + own.levels().whyNot("its cluster", level));
        }
        levelsOfPeers.put(peer, theirs.levels());
        if (theirs.isEmpty()) {
            return Objection.LATER;
        }
        if (own.isEmpty()) {
            identity.consider(peer, theirs, wasDialed);
            return Objection.LATER;
        }
        if (wasDialed && own.directoryVersion() == 0 && !own.isSealed() && !theirs.isSealed()) {
            identity.takeBackFirstMark(theirs.cluster());
            if (!identity.cluster().equals(own.cluster())) {
                return Objection.LATER;
            }
        }
        Objection objection = own.isSealed() || theirs.isSealed()
                ? objectionInRestore(peer, own, theirs)
                : objectionToMember(own, theirs);
        if (objection == null) {
            identity.reach(level);
        } else {
            noteIfForked(peer, objection.kind());
        }
        return objection;
    }

    private @Nullable Objection objectionInRestore(String peer, Greeting own, Greeting theirs) {
        if (!own.sharesRestoreWith(theirs) && !areMarkedAgain(peer, own, theirs)) {
            return new Objection(
                    Identity.OTHER_CLUSTER,
                    "is not marked for the same restore (its cluster is %s, and this node's is %s). Run idgraph mark-restored with one token on every node of the restore, and stop the others"
                            .formatted(theirs, own));
        }
        RestorePlan plan = identity.plan();
        return plan == null || plan.admits(peer, Objects.requireNonNull(theirs.seal()))
                ? null
                : new Objection(
                        Identity.OTHER_CLUSTER,
                        "is marked for a restore that has gone on without it, and may hold data that the restore lacks. To include it, put all the directories back and restore again. "
                                + "Otherwise stop it, or start it on an empty directory, without init");
    }

    private boolean areMarkedAgain(String peer, Greeting own, Greeting theirs) {
        return own.seal() != null
                && theirs.seal() != null
                && own.seal().mark().token().equals(theirs.seal().mark().token())
                && Objects.requireNonNull(identity.file()).earlier().stream()
                        .anyMatch(ours -> theirs.earlier().stream().anyMatch(seal -> ours.wentWith(peer, seal)));
    }

    private @Nullable Objection objectionToMember(Greeting own, Greeting theirs) {
        if (!own.cluster().agreesWith(theirs.cluster())) {
            return new Objection(
                    Identity.OTHER_CLUSTER,
                    "has the data of another cluster (%s, where this node's is %s). %s"
                            .formatted(theirs, own, START_EMPTY));
        }
        identity.learnMarks(theirs.cluster());
        return directory.get().hasSkipped(theirs.directoryVersion())
                ? new Objection(
                        FORKED_HISTORY, "has changes to the directory that this node's history lacks. " + FORK_REMEDY)
                : null;
    }

    private @Nullable Greeting greeting() {
        ClusterFile file = identity.file();
        return file == null ? null : Greeting.of(file, directory.get().version(), identity.levels());
    }
}

package io.idgraph.control.identity;

import io.idgraph.control.api.ClusterLevel;
import io.idgraph.control.api.Levels;
import io.idgraph.platform.Disk;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which node of which cluster this is, and at which level, as the {@link ClusterFile} has it. Only a restore's plan changes
 * a directory's cluster. An empty directory joins that of its seeds, and exchanges no message until then.
 */
public final class Identity implements ClusterLevel {
    static final String OTHER_CLUSTER = "other_cluster";

    private static final Logger LOG = LoggerFactory.getLogger(Identity.class);
    private static final ClusterId UNMARKED = ClusterId.upgraded(ClusterId.NO_MARK);
    private static final long RETRY_MILLIS = 250;

    private final Platform platform;
    private final List<String> guides;
    private final ClusterChoice choice;
    private final Levels levels;
    private final List<Runnable> levelListeners = new ArrayList<>();

    /** What the node goes by. It is null until a first one is saved. */
    private @Nullable ClusterFile present;

    private ClusterFile wanted;
    private @Nullable ClusterFile saved;
    private boolean isSaving;
    private boolean saveFailed;

    /**
     * @param upgradeMark for data from before clusters had IDs: a number that only this cluster's nodes can derive from
     *     their data, or 0 if it has none to derive it from
     */
    public Identity(Platform platform, String node, Levels levels, Collection<String> seeds, OptionalLong upgradeMark)
            throws IOException {
        this.platform = platform;
        this.levels = levels;
        guides = LoopIds.isFirst(node) ? List.copyOf(seeds) : List.of(LoopIds.nodeOf(node));
        choice = new ClusterChoice(
                guides.stream().filter(seed -> !seed.equals(node)).collect(Collectors.toSet()));
        saved = ClusterFile.load(platform.disk());
        ClusterFile found = saved == null ? withoutFile(upgradeMark) : saved;
        if (!found.node().isEmpty() && !found.node().equals(node)) {
            throw new IOException("the data directory holds the data of node " + found.node() + ", not of " + node);
        }
        ClusterId cluster = ClusterFile.FORMATTED.equals(saved) ? found(node, seeds) : found.cluster();
        Seal seal = found.seal();
        wanted = new ClusterFile(
                node,
                cluster,
                seal != null && seal.number() == Seal.UNDRAWN
                        ? seal.begun(draw(), platform.disk().lastEra())
                        : seal,
                found.plan(),
                levelOf(found, levels),
                found.earlier());
        // Peers will remember what was drawn, so they hear of it only once it is saved.
        if (wanted.equals(saved) || Greeting.of(wanted, 0, levels).isEmpty()) {
            present = wanted;
        } else {
            save();
        }
    }

    /** Lets the directory found a cluster, and keeps it from joining one that has had a founder of its name. */
    public static CompletableFuture<Void> format(Disk disk) {
        return ClusterFile.FORMATTED.save(disk);
    }

    /** Seals a stopped node's directory. Without a mark, it takes back one whose restore has not gone on. */
    public static CompletableFuture<Void> mark(
            Disk disk, @Nullable RestoreMark mark, int loops, OptionalLong upgradeMark) {
        ClusterFile file;
        try {
            file = Objects.requireNonNullElseGet(ClusterFile.load(disk), () -> withoutFile(upgradeMark));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (mark != null) {
            return file.markedBy(new Seal(mark, file.cluster(), Seal.UNDRAWN, false, List.of(), loops))
                    .save(disk);
        }
        return file.isSealed() ? file.sealedBy(null).save(disk) : CompletableFuture.completedFuture(null);
    }

    /** Throws unless this release may change the stopped node's directory. */
    public static void requireSupportedLevel(Disk disk) throws IOException {
        levelOf(Objects.requireNonNullElse(ClusterFile.load(disk), ClusterFile.FORMATTED), Levels.OF_THIS_RELEASE);
    }

    /** Null unless the stopped node's directory is sealed. */
    public static @Nullable RestoreMark markOn(Disk disk) throws IOException {
        ClusterFile file = ClusterFile.load(disk);
        return file != null && file.isSealed()
                ? Objects.requireNonNull(file.seal()).mark()
                : null;
    }

    /** Whose cluster an empty directory joins. A node's further loops follow its first, so that they never disagree. */
    public List<String> guides() {
        return guides;
    }

    public ClusterId cluster() {
        return present == null ? ClusterId.NONE : present.cluster();
    }

    @Override
    public int current() {
        return wanted.level();
    }

    @Override
    public void reach(int level) {
        if (level > levels.newest()) {
            var tooOld = new IllegalStateException(levels.whyNot("the cluster", level));
            // The caller may be a stage of a future, which would swallow it.
            platform.loop().executeFirst(() -> {
                throw tooOld;
            });
            throw tooOld;
        }
        if (level > current()) {
            LOG.info("The cluster is at level {}", level);
            wanted = wanted.at(level);
            present = present == null ? null : present.at(level);
            save();
            levelListeners.forEach(Runnable::run);
        }
    }

    /** The listener runs within {@link #reach}, perhaps in the middle of a log entry. */
    public void onLevelRaised(Runnable listener) {
        levelListeners.add(listener);
    }

    Levels levels() {
        return levels;
    }

    public boolean isSealed() {
        return (present == null ? wanted : present).isSealed();
    }

    /** Null unless the node is sealed, and has saved that. */
    public @Nullable Seal seal() {
        return present != null && present.isSealed() ? present.seal() : null;
    }

    /** That of the restore which gave the cluster its ID, if this node took part. */
    public @Nullable RestorePlan plan() {
        return present == null ? null : present.plan();
    }

    public boolean isSaved() {
        return wanted.equals(saved);
    }

    /** Adds to the seal's nodes that are gone. It counts at once, so that no plan is taken from one of them. */
    public void giveUp(Collection<String> nodes) {
        Seal seal = seal();
        if (seal != null && wanted.isSealed() && !seal.gone().containsAll(nodes)) {
            become(wanted.sealedBy(seal.withGone(
                    Stream.concat(seal.gone().stream(), nodes.stream()).toList())));
        }
    }

    /** The node takes the plan's ID once that is saved. */
    public void follow(RestorePlan plan) {
        platform.disk().noteEra(Math.max(plan.era(), platform.disk().lastEra()));
        wanted = new ClusterFile(wanted.node(), plan.cluster(), wanted.seal(), plan, current(), wanted.earlier());
        save();
    }

    /** For an upgraded cluster that had no data to derive a mark from. */
    public void learnUpgradeMark(long mark) {
        if (cluster().equals(UNMARKED)) {
            learnMarks(ClusterId.upgraded(mark));
        }
    }

    public List<Problem> problems() {
        return Greeting.of(wanted, 0, levels).isEmpty() ? choice.problems() : List.of();
    }

    @Nullable
    ClusterFile file() {
        return present;
    }

    /** For an empty node. */
    void consider(String peer, Greeting theirs, boolean wasDialed) {
        if (choice.isSettledBy(peer, theirs, wasDialed, platform.loop().millis())) {
            LOG.info("Joining the cluster {}", theirs);
            Seal seal =
                    theirs.isSealed() ? Objects.requireNonNull(theirs.seal()).forStandIn(draw()) : null;
            become(new ClusterFile(
                    wanted.node(), theirs.cluster(), seal, null, Math.max(current(), theirs.provenLevel()), List.of()));
            platform.network().disconnectAll();
        }
    }

    /** For a founder that has met no member yet, and so may have gone back to before its first start. */
    void takeBackFirstMark(ClusterId ofSeed) {
        if (!cluster().agreesWith(ofSeed) && cluster().isDrawnAgainFor(ofSeed)) {
            LOG.warn("This directory has founded the cluster {} before, and joins it again", ofSeed);
            become(wanted.with(ofSeed));
        }
    }

    void learnMarks(ClusterId other) {
        if (wanted.equals(present)
                && !isSealed()
                && cluster().agreesWith(other)
                && !cluster().with(other).equals(cluster())) {
            become(wanted.with(cluster().with(other)));
        }
    }

    private static int levelOf(ClusterFile file, Levels levels) throws IOException {
        int level = file.cluster().isKnown() ? file.level() : levels.oldest();
        if (!levels.opens(level)) {
            throw new IOException(levels.whyNot("the data directory", level));
        }
        return level;
    }

    private static ClusterFile withoutFile(OptionalLong upgradeMark) {
        return ClusterFile.FORMATTED.with(
                upgradeMark.isPresent() ? ClusterId.upgraded(upgradeMark.getAsLong()) : ClusterId.NONE);
    }

    private ClusterId found(String node, Collection<String> seeds) throws IOException {
        if (!seeds.contains(node)) {
            // It would pass for the founder's first disk, and found that one's groups again.
            throw new IOException(
                    "the data directory was prepared with init to found a cluster, but the seeds leave out " + node
                            + ". To join a cluster, start with an empty directory");
        }
        long directory = platform.disk().identity(Disk.IDENTITY_NAME);
        return ClusterId.foundedBy(
                seeds,
                node,
                ClusterId.drawFoundersMark(directory, platform.loop().random()));
    }

    private long draw() {
        return ClusterId.drawMark(platform.loop().random());
    }

    /** For what can be learned again, and so need not wait for a disk that is full. */
    private void become(ClusterFile next) {
        present = next;
        wanted = next;
        save();
    }

    private void save() {
        if (isSaving || isSaved()) {
            return;
        }
        isSaving = true;
        ClusterFile written = wanted;
        Futures.detach(written.save(platform.disk()).handle((_, thrown) -> {
            if (thrown == null) {
                saved(written);
            } else if (!saveFailed) {
                LOG.warn("Could not save the cluster's ID, and will keep trying: {}", thrown.toString());
            }
            saveFailed = thrown != null;
            return platform.loop().schedule(saveFailed ? RETRY_MILLIS : 0, () -> {
                isSaving = false;
                save();
            });
        }));
    }

    private void saved(ClusterFile written) {
        saved = written;
        if (present == null) {
            present = written.at(current());
        } else if (present.isSealed() && !written.isSealed()) {
            LOG.warn("The restore goes on as the cluster {}", written.cluster());
            present = written.at(current());
            platform.network().disconnectAll();
        }
    }
}

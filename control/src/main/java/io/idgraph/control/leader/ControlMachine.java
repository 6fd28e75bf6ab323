package io.idgraph.control.leader;

import io.idgraph.control.api.ClusterLevel;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.CatalogImage;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.identity.RestorePlan;
import io.idgraph.control.placement.MoveWatch;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Group;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The control group's state machine. An entry is a list of changes to the catalog. */
public final class ControlMachine implements StateMachine {
    private static final int ENTRY_FORMAT_VERSION = 4;

    /** Earlier checkpoints have the whole catalog, cut anywhere. */
    private static final int FIRST_FORMAT_IN_PIECES = 4;

    private final Loop loop;
    private final ControlSettings settings;
    private final ClusterLevel level;
    private final Supplier<Catalog> nodesCopy;
    private final Supplier<@Nullable RestorePlan> plan;
    private final Consumer<Coordinator> onElected;

    private final Outages outages;
    private ByteWriter restored = new ByteWriter();
    private boolean hasFirstPiece;
    private Catalog catalog = new Catalog();
    private MoveWatch moves = new MoveWatch();
    private @Nullable Group group;
    private @Nullable Coordinator coordinator;

    public ControlMachine(
            Loop loop,
            ControlSettings settings,
            ClusterLevel level,
            Supplier<Catalog> nodesCopy,
            Supplier<@Nullable RestorePlan> plan,
            Consumer<Coordinator> onElected) {
        this.loop = loop;
        this.settings = settings;
        this.level = level;
        this.nodesCopy = nodesCopy;
        this.plan = plan;
        this.onElected = onElected;
        outages = new Outages(settings);
    }

    /** Whether the entry has only what a start alone brings about. */
    public static boolean isHousekeeping(byte[] entry) {
        return changesIn(entry).stream()
                .allMatch(change -> change instanceof Change.Leapt
                        || change instanceof Change.NodeJoined
                        || change instanceof Change.ReplicasSeen
                        || change instanceof Change.HoldsLifted
                        || change instanceof Change.HomeSeen);
    }

    private static List<Change> changesIn(byte[] entry) {
        var in = new ByteReader(entry);
        in.requireVersion("an entry of the control log", ENTRY_FORMAT_VERSION);
        return in.list(Change::read);
    }

    static byte[] entryOf(List<Change> changes) {
        return new ByteWriter()
                .u8(ENTRY_FORMAT_VERSION)
                .list(changes, Change::writeTo)
                .toBytes();
    }

    @Override
    public void checkReadable(byte[] entry) {
        var _ = changesIn(entry);
    }

    @Override
    public @Nullable Object apply(byte[] entry) {
        for (Change change : changesIn(entry)) {
            catalog.apply(change);
            if (change instanceof Change.ReplicasWanted order) {
                moves.noteOrder(order.shard(), loop.millis());
            }
        }
        level.reach(catalog.level());
        return null;
    }

    @Override
    public Snapshot snapshot() {
        CatalogImage image = catalog.image();
        return new Snapshot() {
            private int piece;

            @Override
            public byte @Nullable [] next() {
                return piece < image.pieces()
                        ? image.writePiece(piece++, new ByteWriter()).toBytes()
                        : null;
            }

            @Override
            public void close() {}
        };
    }

    /** Only a restore reopens this group. Its nodes all have the newest copy of the directory, which is a committed state. */
    @Override
    public void resumeAfterLoss(int seconds) {
        Catalog copy = nodesCopy.get();
        if (copy.version() > catalog.version() || catalog.hasSkipped(copy.version())) {
            catalog = Catalog.read(copy.writeTo(new ByteWriter()).reader());
        }
        Objects.requireNonNull(plan.get()).applyTo(catalog, loop.random());
    }

    @Override
    public void resumeAfterDoubt(int seconds, long random) {
        catalog.resumeAfterDoubt(seconds, random);
    }

    @Override
    public void restore(byte[] chunk) {
        if (hasFirstPiece) {
            catalog.readPiece(new ByteReader(chunk));
        } else if (restored.size() == 0 && new ByteReader(chunk).u8() >= FIRST_FORMAT_IN_PIECES) {
            catalog = Catalog.read(new ByteReader(chunk));
            level.reach(catalog.level());
            hasFirstPiece = true;
        } else {
            restored.raw(chunk);
        }
    }

    @Override
    public void start(Group started) {
        group = started;
        if (restored.size() > 0) {
            catalog = Catalog.read(new ByteReader(restored.toBytes()));
            restored = new ByteWriter();
        }
    }

    @Override
    public void leadershipChanged(boolean leading) {
        close();
        if (leading) {
            moves = moves.next();
            coordinator = new Coordinator(loop, settings, Objects.requireNonNull(group), catalog, moves, outages);
            onElected.accept(coordinator);
        }
    }

    @Override
    public void close() {
        if (coordinator != null) {
            coordinator.stop();
            coordinator = null;
        }
    }
}

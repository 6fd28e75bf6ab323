package io.idgraph.control.leader;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.placement.MoveWatch;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Group;
import io.idgraph.replication.StateMachine;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The control group's state machine. An entry is a list of changes to the catalog. */
public final class ControlMachine implements StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ControlMachine.class);
    private static final int ENTRY_FORMAT_VERSION = 4;
    private static final int CHUNK_BYTES = 1 << 20;

    private final Loop loop;
    private final ControlSettings settings;
    private final Supplier<Catalog> nodesCopy;
    private final Consumer<Coordinator> onElected;

    private ByteWriter restored = new ByteWriter();
    private Catalog catalog = new Catalog();
    private MoveWatch moves = new MoveWatch();
    private @Nullable Group group;
    private @Nullable Coordinator coordinator;

    public ControlMachine(
            Loop loop, ControlSettings settings, Supplier<Catalog> nodesCopy, Consumer<Coordinator> onElected) {
        this.loop = loop;
        this.settings = settings;
        this.nodesCopy = nodesCopy;
        this.onElected = onElected;
    }

    static byte[] entryOf(List<Change> changes) {
        return new ByteWriter()
                .u8(ENTRY_FORMAT_VERSION)
                .list(changes, Change::writeTo)
                .toBytes();
    }

    @Override
    public @Nullable Object apply(byte[] entry) {
        var in = new ByteReader(entry);
        in.requireVersion("an entry of the control log", ENTRY_FORMAT_VERSION);
        in.list(Change::read).forEach(catalog::apply);
        return null;
    }

    @Override
    public Snapshot snapshot() {
        var rest = new ByteReader(catalog.writeTo(new ByteWriter()).toBytes());
        return new Snapshot() {
            @Override
            public byte @Nullable [] next() {
                return rest.hasMore() ? rest.raw(Math.min(CHUNK_BYTES, rest.remaining())) : null;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void resumeAfterLoss(int seconds) {
        LOG.warn(
                "The directory goes on from an older state. Keys revoked since work again, unless a node still knows: revoke them again");
        if (catalog.version() == 0) {
            // None of the log is left. The node's copy is a committed state of it, and so as good as a backup.
            catalog = Catalog.read(
                    new ByteReader(nodesCopy.get().writeTo(new ByteWriter()).toBytes()));
        }
        catalog.resumeAfterLoss(seconds, loop.random());
    }

    @Override
    public void resumeAfterDoubt(int seconds, long random) {
        catalog.resumeAfterDoubt(seconds, random);
    }

    @Override
    public void restore(byte[] chunk) {
        restored.raw(chunk);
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
            coordinator = new Coordinator(loop, settings, Objects.requireNonNull(group), catalog, moves);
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

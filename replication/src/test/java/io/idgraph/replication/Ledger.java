package io.idgraph.replication;

import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A state machine that lists the values it is given, and checks them and its own life cycle as it goes. */
final class Ledger implements StateMachine {
    private static final int CHUNK_VALUES = 3;

    private final World world;
    private final History history;
    private final List<Long> values = new ArrayList<>();
    private boolean started;
    private boolean closed;
    private boolean leading;
    private boolean hasBacklog;
    private boolean awaitsDisk;
    private long millisPerValue;
    private long busyUntilMillis;
    private int restored;
    private int snapshotStallsAt = Integer.MAX_VALUE;
    private int openingSteps;
    private int snapshots;
    private long replayBytes;

    Ledger(World world, History history) {
        this.world = world;
        this.history = history;
    }

    static byte[] entry(long value, int padding) {
        byte[] filler = new byte[padding];
        Arrays.fill(filler, (byte) value);
        return new ByteWriter().i64(value).raw(filler).toBytes();
    }

    int size() {
        return values.size();
    }

    List<Long> values() {
        return values;
    }

    @Override
    public void resumeAfterLoss(int seconds) {
        require(started && !closed && !leading);
        history.hasResumedAfterLoss = true;
        history.secondsOfLoss = seconds;
    }

    @Override
    public void resumeAfterDoubt(int seconds, long random) {
        require(started && !closed && !leading);
        require(history.doubts.computeIfAbsent(random, _ -> values.size()) == values.size());
    }

    @Override
    public boolean needsConfirmations() {
        return history.needsConfirmations;
    }

    @Override
    public void beforeUncertainEntries(int seconds) {
        history.certainValues = values.size();
    }

    int restored() {
        return restored;
    }

    void setReplayBytes(long bytes) {
        replayBytes = bytes;
    }

    @Override
    public long replayBytes() {
        return replayBytes;
    }

    /** Snapshots wait once they have given this many values. */
    void stallSnapshotsAt(int values) {
        snapshotStallsAt = values;
    }

    /** How many checkpoints were begun. */
    int snapshots() {
        return snapshots;
    }

    void setAwaitsDisk(boolean awaits) {
        awaitsDisk = awaits;
    }

    @Override
    public boolean awaitsDisk() {
        return awaitsDisk;
    }

    @Override
    public boolean isBehind() {
        return hasBacklog;
    }

    void setBacklog(boolean has) {
        hasBacklog = has;
    }

    /** Each value that is applied from now on adds this much to the backlog. */
    void setMillisPerValue(long millis) {
        millisPerValue = millis;
    }

    @Override
    public boolean hasBacklog() {
        return hasBacklog || world.millis() < busyUntilMillis;
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public Object apply(byte[] entry) {
        require(started && !closed && openingSteps == 0);
        long value = new ByteReader(entry).i64();
        require(Arrays.equals(entry, entry(value, entry.length - Long.BYTES)));
        add(value);
        busyUntilMillis = Math.max(busyUntilMillis, world.millis()) + millisPerValue;
        return value;
    }

    @Override
    public Opening openSnapshot() {
        openingSteps = 100;
        snapshots++;
        return new Opening() {
            @Override
            public Snapshot step() {
                return --openingSteps > 0 ? null : snapshot();
            }

            @Override
            public void cancel() {
                openingSteps = 0;
            }
        };
    }

    @Override
    public Snapshot snapshot() {
        require(started && !closed);
        replayBytes = 0;
        int end = values.size();
        return new Snapshot() {
            private int next;

            @Override
            public byte[] next() {
                require(!closed);
                if (next >= snapshotStallsAt) {
                    return NOT_YET;
                }
                ByteWriter chunk = new ByteWriter();
                for (int i = 0; i < CHUNK_VALUES && next < end; i++) {
                    chunk.i64(values.get(next++));
                }
                return chunk.size() == 0 ? null : chunk.toBytes();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void restore(byte[] chunk) {
        require(!started && !closed);
        for (ByteReader in = new ByteReader(chunk); in.hasMore(); restored++) {
            add(in.i64());
        }
    }

    @Override
    public void start(Group group) {
        require(!started && !closed);
        started = true;
    }

    @Override
    public void leadershipChanged(boolean isLeading) {
        require(started && !closed && leading != isLeading);
        leading = isLeading;
    }

    @Override
    public void close() {
        require(!closed && !leading);
        closed = true;
    }

    private void add(long value) {
        require(!awaitsDisk);
        history.applied(values.size(), value, world.millis());
        values.add(value);
    }

    private static void require(boolean condition) {
        if (!condition) {
            throw new AssertionError("the state machine's contract was broken");
        }
    }
}

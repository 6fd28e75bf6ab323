package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.rules.SettledLinks;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.ScratchSlice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a committed plan on one replica of the home: loads the read set into a scratch slice, runs the rules on it, and
 * gives what they wrote, by shard.
 */
public final class EpochRun implements AutoCloseable {
    /** Loading this much of a read set counts as one unit of work. */
    private static final int BYTES_PER_WORK = 64;

    /** A run takes about five times its read set on the heap. */
    private static final int PAUSED_READ_BYTES_MAX = 4 << 20;

    private static final int SMALL_READ_BYTES = 256 << 10;

    private static final int BYTES_PER_RAISE = 18;
    private static final int BYTES_PER_NEW_LINK = 128;

    /** Hears the result of each run of events, in order. A run is empty if its last event has paused. */
    public interface Listener {
        void decided(EventBatch batch, int firstEvent, Decided decided);
    }

    private final Home home;
    private final Memory memory;
    private final Placement before;
    private final EpochPlan plan;
    private final ScratchSlice scratch;
    private final int partBytes;
    // Not saved: a restored run makes its write sets from the start.
    private final ByteWriter[] streams;
    private final SortedMap<Integer, Stash> overflows = new TreeMap<>();
    private @Nullable Queue<LongSupplier> writeSetSteps;

    /** Has passed the settled repeats that have been decided, whose marks are in the streams. */
    private final SettledRepeats repeats;

    private long readSetBytes;
    private boolean wasRestored;
    private Horizons horizonsBefore;
    private int loadedParts;
    private int batchIndex;
    private int eventsBeforeBatch;
    private int nextEvent;

    /** @param partBytes the size of the parts in which its writes leave the heap, if there are many */
    public EpochRun(Home home, Placement placement, Memory memory, EpochPlan plan, int partBytes) {
        this(
                home,
                placement,
                memory,
                plan,
                new ScratchSlice(home.keys(), memory, plan.unsettledEvents(), partBytes),
                partBytes);
    }

    private EpochRun(Home home, Placement before, Memory memory, EpochPlan plan, ScratchSlice scratch, int partBytes) {
        this.memory = memory;
        readSetBytes = EpochPlan.bytesIn(plan.readSet);
        memory.countReadSets(readSetBytes);
        this.partBytes = partBytes;
        this.home = home;
        this.before = before;
        this.plan = plan;
        this.scratch = scratch;
        horizonsBefore = home.horizons();
        repeats = new SettledRepeats(plan.repeats);
        streams = new ByteWriter[before.shards().size()];
        // Most profiles that are read are written again, and their lookup entries come to nearly as much.
        long bytes = Math.min(
                heapBytesMax(),
                (long) plan.settledRepeats() * BYTES_PER_RAISE
                        + (long) plan.unsettledEvents() * BYTES_PER_NEW_LINK
                        + (plan.move == null ? EpochPlan.bytesIn(plan.readSet) * 3 / 2 : 0));
        // A little over an even share, so that few have to grow.
        Arrays.setAll(streams, _ -> new ByteWriter((int) (bytes * 9 / 8 / streams.length)));
        for (EpochPlan.ShardMarks marks : plan.marks) {
            streams[Collections.binarySearch(before.shards(), marks.shard())].raw(marks.mutations());
        }
    }

    /** Makes some progress, and stops soon after the budget is spent. Returns true once the epoch is done. */
    public boolean step(long workBudget, Listener listener) {
        if (wasRestored) {
            wasRestored = false;
            raiseMarksAgain();
        }
        long left = Math.max(1, workBudget);
        while (left > 0 && !allDecided()) {
            left -= loadedParts < plan.readSet.size() ? loadPart() : decide(left, listener);
        }
        if (allDecided() && writeSetSteps == null) {
            writeSetSteps = beginWriteSets();
        }
        while (left > 0 && writeSetSteps != null && !writeSetSteps.isEmpty()) {
            left -= writeSetSteps.remove().getAsLong();
            stashFullStreams();
        }
        return isDone();
    }

    /**
     * The mutations for each shard that has any. Every replica must get the same bytes: later epochs are caught up from
     * them, and the replicas must agree on which slices an epoch wrote to.
     */
    public SortedMap<Integer, ByteReader> writeSets() {
        if (!isDone()) {
            throw new IllegalStateException("the epoch is still running");
        }
        return plan.move == null ? writesOfEvents() : writesOf(plan.move);
    }

    /** Some shards' mutations, which then are not among the {@link #writeSets}. They last until this run is closed. */
    public SortedMap<Integer, Stash> overflows() {
        return overflows;
    }

    /** False if it should be given all the work it needs, because the heap has enough other runs that are half done. */
    public boolean mayPause() {
        return readSetBytes < SMALL_READ_BYTES || memory.countReadSets(0) - readSetBytes <= PAUSED_READ_BYTES_MAX;
    }

    /** Whether the run is too large to be saved, and has to be finished instead. */
    public boolean outgrewHeap() {
        return scratch.outgrewHeap();
    }

    /** Whether this epoch has given the tenant its first horizon, or its first floor. */
    public boolean beginsRemovals() {
        return (horizonsBefore.isEmpty() && !home.horizons().isEmpty())
                || home.erasures().first() > home.position() - plan.events();
    }

    /** The placement after this epoch. */
    public Placement placement() {
        return plan.move == null ? before : before.after(plan.move);
    }

    /** Saves the run between two events. The home must be saved at the same moment. */
    public void writeTo(ByteWriter out) {
        before.writeTo(out);
        plan.writeTo(out);
        scratch.writeTo(out);
        out.varint(loadedParts).varint(batchIndex).varint(eventsBeforeBatch).varint(nextEvent);
        scratch.writeForm(out);
        horizonsBefore.writeTo(out);
    }

    public static EpochRun read(ByteReader in, Home home, Memory memory, int partBytes) {
        EpochRun run = new EpochRun(
                home,
                Placement.read(in),
                memory,
                EpochPlan.read(in),
                ScratchSlice.read(in, home.keys(), memory, partBytes),
                partBytes);
        run.loadedParts = in.smallVarint();
        run.batchIndex = in.smallVarint();
        run.eventsBeforeBatch = in.smallVarint();
        run.nextEvent = in.smallVarint();
        if (in.hasMore()) { // Version 1 ends here.
            run.scratch.readForm(in);
        }
        if (in.hasMore()) { // So do versions 2 to 4.
            run.horizonsBefore = Horizons.read(in);
        }
        run.wasRestored = true;
        return run;
    }

    @Override
    public void close() {
        memory.countReadSets(-readSetBytes);
        readSetBytes = 0;
        scratch.close();
        overflows.values().forEach(Stash::release);
    }

    private void stashFullStreams() {
        long bytes = 0;
        for (ByteWriter stream : streams) {
            bytes += stream.size();
        }
        if (overflows.isEmpty() && bytes <= heapBytesMax()) {
            return;
        }
        for (int i = 0; i < streams.length; i++) {
            int shard = before.shards().get(i);
            boolean isLastPart = isDone() && streams[i].size() > 0 && overflows.containsKey(shard);
            if (streams[i].size() >= partBytes || isLastPart) {
                overflows.computeIfAbsent(shard, _ -> new Stash()).take(streams[i]);
            }
        }
    }

    private long heapBytesMax() {
        return (long) partBytes * Stash.PARTS_ON_HEAP;
    }

    private boolean isDone() {
        return writeSetSteps != null && writeSetSteps.isEmpty();
    }

    private boolean allDecided() {
        return batchIndex == plan.batches().size();
    }

    private long loadPart() {
        ByteReader part = plan.readSet.get(loadedParts++);
        scratch.load(part.fork());
        return part.remaining() / BYTES_PER_WORK;
    }

    private long decide(long workBudget, Listener listener) {
        EventBatch batch = plan.batches().get(batchIndex);
        long work = 0;
        if (batch.count() > 0) {
            int first = eventsBeforeBatch;
            SettledLinks settled = (event, leftOut) -> raiseMarksIfSettled(first, event, leftOut);
            Decided decided = Rules.decideInEpoch(home, scratch, batch, nextEvent, settled, workBudget);
            listener.decided(batch, nextEvent, decided);
            nextEvent += decided.eventCount();
            work = Math.max(1, decided.work());
        }
        if (nextEvent >= batch.count()) {
            eventsBeforeBatch += batch.count();
            batchIndex++;
            nextEvent = 0;
        }
        return work;
    }

    private Queue<LongSupplier> beginWriteSets() {
        Queue<LongSupplier> steps = new ArrayDeque<>(scratch.writeSetSteps(this::streamOf));
        addLookupTableSteps(steps);
        return steps;
    }

    /** The coverage changes last, since a restored run makes its write sets from the start. */
    private void addLookupTableSteps(Queue<LongSupplier> steps) {
        LookupCoverage fill = plan.fill;
        LookupCoverage coverage = home.lookupCoverage();
        if (fill != null) {
            new LookupWrites(home, fill.copiedSizeMax(), this::streamOf, steps).toFill(plan);
            steps.add(() -> {
                home.setLookupCoverage(fill);
                return 1;
            });
        } else if (coverage.hasBegun() && plan.unsettledEvents() > 0) {
            new LookupWrites(home, coverage.copiedSizeMax(), this::streamOf, steps).afterEvents(plan, scratch);
        }
    }

    private boolean raiseMarksIfSettled(int eventsBefore, EventCursor event, int leftOut) {
        boolean isSettled = plan.settled.get(eventsBefore + event.index());
        if (isSettled && plan.repeats.hasMore()) { // Version 1 has marks in their place.
            long key = home.keys().profile(repeats.next());
            repeats.writeMutation(key, event.ts(), leftOut, home.edition(), streamOf(key));
        }
        return isSettled;
    }

    /** For the events that were decided before the run was saved. No epoch with links changes the floor of a member. */
    private void raiseMarksAgain() {
        Horizons horizons = horizonsBefore;
        int first = 0;
        for (EventBatch batch : plan.batches()) {
            for (EventCursor event = batch.cursor();
                    event.next() && first + event.index() < eventsBeforeBatch + nextEvent; ) {
                if (event.op() == Op.LINK) {
                    raiseMarksIfSettled(first, event, home.leftOutOfRepeat(event, horizons));
                } else if (event.op() == Op.EXPIRE) {
                    horizons = horizons.raised(Objects.requireNonNull(event.id()), event.ts());
                }
            }
            first += batch.count();
        }
    }

    private ByteWriter streamOf(long key) {
        return streams[before.shardIndexOfKey(key)];
    }

    private SortedMap<Integer, ByteReader> writesOfEvents() {
        SortedMap<Integer, ByteReader> writeSets = new TreeMap<>();
        for (int i = 0; i < streams.length; i++) {
            if (streams[i].size() > 0 || overflows.containsKey(before.shards().get(i))) {
                writeSets.put(before.shards().get(i), streams[i].reader());
            }
        }
        return writeSets;
    }

    /** The receiver gets a write set even if the range is empty, so that it learns of its slice. */
    private SortedMap<Integer, ByteReader> writesOf(RangeMove move) {
        ByteWriter drop = new ByteWriter();
        Mutations.dropRange(drop, Keys.firstKeyOf(move.firstPoint()), Keys.firstKeyOf(move.endPoint()));
        SortedMap<Integer, ByteReader> writeSets = new TreeMap<>();
        writeSets.put(move.from(), drop.reader());
        writeSets.put(move.to(), plan.readSet.getFirst().fork());
        return writeSets;
    }
}

package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.rules.Repeats;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * Gathers, in two rounds, everything the rules can read while they run some batches. If the slices change
 * meanwhile, the draft needs a {@link CatchUp}. The result is empty if the events must be planned again, fewer at a
 * time, or a single event after its {@link Lifts}.
 *
 * <p>An event reads only the index entries of its identifiers, the profiles those lead to, and the records of its own
 * pairs and op. What it finds there is either from before the epoch, and so in the read set, or was written by an
 * earlier event of the epoch. A link is <i>settled</i>, and skips the rules, if it only repeats linked pairs of a
 * profile that is not in the read set. No event of the epoch can change that profile, so its marks can be raised in
 * any order.
 */
public final class EpochPlanner implements ScatterGather<Optional<EpochDraft>> {
    public static final int READ_SET_BYTES_MAX = 16 << 20;

    /** Fits an entry of the log. The profiles that the current rules leave in slices come to less. */
    static final int ONE_EVENT_BYTES_MAX = 28 << 20;

    /** One slice may send this many times its even share of the read set. */
    private static final int UNEVENNESS = 4;

    private enum Stage {
        NEW,
        PROBING,
        FETCHING,
        DONE
    }

    private final Keys keys;
    private final Placement placement;
    private final List<EventBatch> batches;
    private final int readSetBytesMax;
    private final int sliceBytesMax;
    private final IndexProbe[] probes;
    private final ProfileRequest[] fetches;

    /** The key of each identifier of each event, in order. */
    private final LongArrayList identifierKeys;
    /** For each event, where its identifiers start in {@link #identifierKeys}; then the end of the last. */
    private final IntArrayList firstIdentifiers;
    /** The handles that each identifier's key leads to, end to end. */
    private final LongArrayList handles = new LongArrayList();

    private int[] firstHandles = {};
    /** All the keys that the unsettled events look up. */
    private final LongArrayList keysRead = new LongArrayList();

    private final BitSet settled = new BitSet();
    private final SortedMap<Integer, ByteReader> pairsAndOps = new TreeMap<>();
    private final SortedMap<Integer, ByteReader> profiles = new TreeMap<>();
    private boolean tooLarge;
    private Stage stage = Stage.NEW;

    public EpochPlanner(Keys keys, Placement placement, List<EventBatch> batches) {
        this(keys, placement, batches, READ_SET_BYTES_MAX);
    }

    public EpochPlanner(Keys keys, Placement placement, List<EventBatch> batches, int readSetBytesMax) {
        int events = EventBatch.count(batches);
        this.keys = keys;
        this.placement = placement;
        this.batches = List.copyOf(batches);
        this.readSetBytesMax = events > 1 ? readSetBytesMax : ONE_EVENT_BYTES_MAX;
        long share = (long) readSetBytesMax * UNEVENNESS / placement.shards().size();
        sliceBytesMax = events > 1 ? (int) Math.min(readSetBytesMax, share) : ONE_EVENT_BYTES_MAX;
        identifierKeys = new LongArrayList(events * 3);
        firstIdentifiers = new IntArrayList(events + 1);
        probes = new IndexProbe[placement.shards().size()];
        fetches = new ProfileRequest[probes.length];
        int bytesEach = EventBatch.byteSize(batches) / probes.length;
        for (int slice = 0; slice < probes.length; slice++) {
            probes[slice] = new IndexProbe(events / probes.length);
            fetches[slice] = new ProfileRequest(events / probes.length, bytesEach);
        }
    }

    /** Plans a move, or as much of its start as comes to about {@code bytesMax}. */
    public static ScatterGather<EpochPlan> move(RangeMove move, int bytesMax) {
        return new MovePlanner(move, bytesMax);
    }

    /** Plans the entries of about {@code bytesMax} more of profiles. The size matters only for the first such epoch. */
    public static ScatterGather<EpochPlan> fillLookupTable(
            Placement placement, LookupCoverage coverage, int copiedSizeMax, int bytesMax) {
        return new LookupFillPlanner(placement, coverage, copiedSizeMax, bytesMax);
    }

    @Override
    public SortedMap<Integer, byte[]> nextRound() {
        SortedMap<Integer, byte[]> questions = new TreeMap<>();
        if (stage == Stage.NEW) {
            stage = Stage.PROBING;
            askProbes(questions);
        }
        if (stage == Stage.PROBING && questions.isEmpty()) {
            stage = Stage.FETCHING;
            askFetches(questions);
        }
        if (questions.isEmpty()) {
            stage = Stage.DONE;
        }
        return questions;
    }

    @Override
    public void answer(int shard, long slicePosition, byte[] reply) {
        int slice = Collections.binarySearch(placement.shards(), shard);
        if (stage == Stage.PROBING) {
            pairsAndOps.put(shard, probes[slice].receive(reply));
            return;
        }
        ByteReader in = new ByteReader(reply);
        if (!in.bool()) {
            tooLarge = true;
            return;
        }
        profiles.put(shard, in.nested());
        fetches[slice].receive(in, settled);
    }

    @Override
    public Optional<EpochDraft> result() {
        if (stage != Stage.DONE) {
            throw new IllegalStateException("the planner still has questions");
        }
        List<ByteReader> readSet = new ArrayList<>(pairsAndOps.values());
        readSet.addAll(profiles.values());
        readSet.add(indexEntriesOfUnsettledEvents());
        readSet.removeIf(part -> !part.hasMore());
        long readSetBytes = EpochPlan.bytesIn(readSet);
        if (tooLarge || readSetBytes > readSetBytesMax) {
            return Optional.empty();
        }
        EpochPlan plan = EpochPlan.ofEvents(batches, settled, settledRepeats(), readSet);
        // Events of many identifiers have so many pairs that their footprint counts too.
        return Optional.of(new EpochDraft(plan, Footprint.of(keys, keysRead, readSet)))
                .filter(draft -> readSetBytes + draft.footprint().byteSize() <= readSetBytesMax);
    }

    private void askProbes(SortedMap<Integer, byte[]> questions) {
        EventKeys eventKeys = new EventKeys(keys);
        ObjLongConsumer<Table> probe = this::probe;
        for (EventBatch batch : batches) {
            for (EventCursor event = batch.cursor(); event.next(); ) {
                firstIdentifiers.add(identifierKeys.size());
                eventKeys.forEach(event, probe);
            }
        }
        firstIdentifiers.add(identifierKeys.size());
        for (int slice = 0; slice < probes.length; slice++) {
            if (!probes[slice].isEmpty()) {
                questions.put(placement.shards().get(slice), probes[slice].question());
            }
        }
    }

    /**
     * Asks for pair records even for likely repeats: a key costs far less than a third round for those that are not.
     */
    private void probe(Table table, long key) {
        if (table == Table.INDEX) {
            identifierKeys.add(key);
        } else if (table == Table.OPS) {
            keysRead.add(key);
        }
        probeOf(key).ask(table, key);
    }

    private void askFetches(SortedMap<Integer, byte[]> questions) {
        handles.ensureCapacity(identifierKeys.size());
        firstHandles = new int[identifierKeys.size() + 1];
        for (int i = 0; i < identifierKeys.size(); i++) {
            probeOf(identifierKeys.getLong(i)).nextHandles(handles);
            firstHandles[i + 1] = handles.size();
        }
        int number = 0;
        for (EventBatch batch : batches) {
            for (EventCursor event = batch.cursor(); event.next(); number++) {
                fetch(number, event);
            }
        }
        for (int slice = 0; slice < fetches.length; slice++) {
            if (!fetches[slice].isEmpty()) {
                questions.put(placement.shards().get(slice), fetches[slice].question(sliceBytesMax));
            }
        }
    }

    private void fetch(int number, EventCursor event) {
        int first = firstIdentifiers.getInt(number);
        int end = first + event.identifierCount();
        if (Repeats.mayBeSettled(event) && allLeadToOneSlicedProfile(first, end)) {
            long handle = handles.getLong(firstHandles[first]);
            fetchOf(handle).askRepeat(number, handle, event);
            settled.set(number); // Until the slice says otherwise.
            return;
        }
        for (int i = firstHandles[first]; i < firstHandles[end]; i++) {
            long handle = handles.getLong(i);
            if (!Slice.isGiant(handle)) {
                fetchOf(handle).askProfile(handle);
            }
        }
    }

    private boolean allLeadToOneSlicedProfile(int first, int end) {
        int at = firstHandles[first];
        for (int i = first; i < end; i++) {
            if (firstHandles[i + 1] != firstHandles[i] + 1 || handles.getLong(firstHandles[i]) != handles.getLong(at)) {
                return false;
            }
        }
        return !Slice.isGiant(handles.getLong(at));
    }

    private ByteReader indexEntriesOfUnsettledEvents() {
        int events = firstIdentifiers.size() - 1;
        int unsettled = events - settled.cardinality();
        ByteWriter entries = new ByteWriter(16 * unsettled);
        LongOpenHashSet copied = new LongOpenHashSet(unsettled);
        keysRead.ensureCapacity(6 * unsettled);
        for (int event = settled.nextClearBit(0); event < events; event = settled.nextClearBit(event + 1)) {
            for (int i = firstIdentifiers.getInt(event); i < firstIdentifiers.getInt(event + 1); i++) {
                long key = identifierKeys.getLong(i);
                keysRead.add(key);
                for (int other = firstIdentifiers.getInt(event); other < i; other++) {
                    keysRead.add(keys.pair(identifierKeys.getLong(other), key));
                }
                if (firstHandles[i] < firstHandles[i + 1] && copied.add(key)) {
                    for (int h = firstHandles[i]; h < firstHandles[i + 1]; h++) {
                        Mutations.addToIndex(entries, key, handles.getLong(h));
                    }
                }
            }
        }
        return entries.reader();
    }

    private ByteReader settledRepeats() {
        ByteWriter out = new ByteWriter(settled.cardinality() * 10);
        for (int event = settled.nextSetBit(0); event >= 0; event = settled.nextSetBit(event + 1)) {
            long handle = handles.getLong(firstHandles[firstIdentifiers.getInt(event)]);
            fetchOf(handle).writeNextSettled(handle, out);
        }
        return out.reader();
    }

    private IndexProbe probeOf(long key) {
        return probes[placement.shardIndexOfKey(key)];
    }

    private ProfileRequest fetchOf(long handle) {
        return fetches[placement.shardIndexOfKey(keys.profile(handle))];
    }
}

package io.idgraph.graph.state;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.Arrays;

/**
 * Hashes of the IDs of a tenant's latest links. Every link adds one and few look, so they lie in short ring buffers, called
 * <i>lanes</i>. Only each lane's open block is on the heap. See journal/lookalike-events.md.
 */
public final class RecentLinks {
    /** The home's slice has no pages of partners. */
    private static final Table BLOCKS = Table.HELD;

    private static final int PER_BLOCK = 32;
    private static final int BLOCK_BYTES = PER_BLOCK * Long.BYTES;
    private static final int BLOCKS_PER_LANE = 32;
    public static final int PER_LANE = PER_BLOCK * BLOCKS_PER_LANE;
    private static final int LANES_MIN = 8;
    private static final int LANES_MAX = 4096;

    /** From the seventh edition, the hash of a link that came as confirmed has this bit flipped. */
    private static final long CONFIRMED = Long.MIN_VALUE;

    /** From the seventh edition, a remainder of the link's time stands in for the low bits, which only chose the lane. */
    private static final long TIME = LANES_MAX - 1;

    /** A prime, so that times in whole seconds have all remainders. */
    private static final int TIME_MODULUS = 4093;

    private final Slice kept;
    private final Keys keys;
    private final Counters counters;
    private byte[] openBlocks = {};

    /** For each lane, its next place in the ring. */
    private int[] places = {};

    // From the seventh edition, bounds that spare most searches. A lap is enough links to overwrite all lanes, and they
    // are kept for the present lap and the one before.
    private int linksInLap;
    private long earliest = Long.MIN_VALUE;
    private long earliestBefore = Long.MIN_VALUE;
    private int fewestLanes = LANES_MIN;
    private int fewestLanesBefore = LANES_MIN;

    // Never stored: how often the last link is here, and how often as confirmed. 0 until somebody asks.
    private int copies;
    private int confirmedCopies;
    private boolean hasOtherTime;
    private long timeBits;

    RecentLinks(Slice kept, Counters counters) {
        this.kept = kept;
        this.counters = counters;
        keys = kept.keys();
    }

    public void add(EventCursor event, Edition edition) {
        copies = 0;
        if (!isLinkWithId(event)) {
            return;
        }
        int lanes = Integer.highestOneBit(Math.clamp(
                        counters.identifiers - counters.removedIdentifiers, LANES_MIN * PER_LANE, LANES_MAX * PER_LANE))
                / PER_LANE;
        if (lanes > places.length) {
            resize(lanes);
        }
        long hash = hashOf(event);
        int lane = (int) hash & (places.length - 1);
        int place = places[lane];
        boolean isSeventh = edition.isAtLeast(Edition.SEVENTH);
        timeBits = isSeventh ? TIME : 0;
        if (isSeventh) {
            noteInLap(event.ts());
        }
        long entry = withTime(hash, event) ^ (isSeventh && event.is(Flags.CONFIRMED) ? CONFIRMED : 0);
        LittleEndian.putLong(openBlocks, lane * BLOCK_BYTES + openBytes(lane), entry);
        places[lane] = (place + 1) & (PER_LANE - 1);
        if (openBytes(lane) == 0) {
            kept.putRecord(BLOCKS, keyOf(lane, place / PER_BLOCK), openBlocks, lane * BLOCK_BYTES, BLOCK_BYTES);
        }
    }

    /** For the event that was added last: whether a link with its ID and identifiers had come before. */
    public boolean isResent(EventCursor event) {
        if (places.length == 0 || !isLinkWithId(event)) {
            return false;
        }
        if (copies == 0) {
            confirmedCopies = 0;
            hasOtherTime = false;
            long hash = hashOf(event);
            long entry = withTime(hash, event);
            int lane = (int) hash & (places.length - 1);
            countIn(lane, entry);
            // It stays in the lane that it had before the tenant grew.
            while (lane >= fewestLanesBefore) {
                lane -= Integer.highestOneBit(lane);
                countIn(lane, entry);
            }
        }
        return copies > 1;
    }

    /** False if no link that it has is older than this. */
    public boolean mayHaveOneBefore(long ts) {
        return Math.min(earliest, earliestBefore) < ts;
    }

    /** As {@link #isResent}, for a confirmed link: whether it had come as confirmed before. */
    public boolean isResentConfirmation(EventCursor event) {
        return isResent(event) && confirmedCopies > 1;
    }

    /** The same: whether it had come with another time. One such link in {@link #TIME_MODULUS} goes unnoticed. */
    public boolean isResentWithNewTime(EventCursor event) {
        return isResent(event) && hasOtherTime;
    }

    long bytes() {
        return openBlocks.length;
    }

    /** See {@code Prefetch}. A link then waits for no miss, since it only stores to its block. */
    int prefetch() {
        return places.length + openBlocks.length;
    }

    void writeTo(ByteWriter out, Edition edition) {
        if (edition.isAtLeast(Edition.SEVENTH)) {
            out.varint(linksInLap)
                    .zigzag(earliest)
                    .zigzag(earliestBefore)
                    .varint(fewestLanes)
                    .varint(fewestLanesBefore);
        }
        out.varint(places.length);
        for (int lane = 0; lane < places.length; lane++) {
            out.varint(places[lane]).raw(openBlocks, lane * BLOCK_BYTES, openBytes(lane));
        }
    }

    void restore(ByteReader in, Edition edition) {
        if (edition.isAtLeast(Edition.SEVENTH)) {
            linksInLap = in.smallVarint();
            earliest = in.zigzag();
            earliestBefore = in.zigzag();
            fewestLanes = in.smallVarint();
            fewestLanesBefore = in.smallVarint();
        }
        resize(in.count());
        for (int lane = 0; lane < places.length; lane++) {
            places[lane] = in.smallVarint();
            System.arraycopy(in.array(), in.skip(openBytes(lane)), openBlocks, lane * BLOCK_BYTES, openBytes(lane));
        }
    }

    private void noteInLap(long ts) {
        if (++linksInLap > places.length * (PER_LANE + PER_LANE / 4)) {
            linksInLap = 1;
            earliestBefore = earliest;
            earliest = Long.MAX_VALUE;
            fewestLanesBefore = fewestLanes;
            fewestLanes = places.length;
        }
        earliest = Math.min(earliest, ts);
    }

    private void countIn(int lane, long hash) {
        countIn(new ByteReader(openBlocks, lane * BLOCK_BYTES, openBytes(lane)), hash);
        long[] blocks = new long[BLOCKS_PER_LANE];
        Arrays.setAll(blocks, block -> keyOf(lane, block));
        kept.touch(BLOCKS, blocks, blocks.length);
        for (long block : blocks) {
            countIn(kept.record(BLOCKS, block), hash);
        }
    }

    private void countIn(ByteReader block, long hash) {
        while (block.hasMore()) {
            long difference = block.i64() ^ hash;
            if ((difference & ~(CONFIRMED | timeBits)) == 0) {
                copies++;
                confirmedCopies += (difference & CONFIRMED) == 0 ? 0 : 1;
                hasOtherTime |= (difference & timeBits) != 0;
            }
        }
    }

    private int openBytes(int lane) {
        return (places[lane] & (PER_BLOCK - 1)) * Long.BYTES;
    }

    private void resize(int lanes) {
        places = Arrays.copyOf(places, lanes);
        openBlocks = Arrays.copyOf(openBlocks, lanes * BLOCK_BYTES);
    }

    public long hashOf(EventCursor link) {
        return link.hasSentHash()
                ? link.sentHash()
                : keys.hash(link.array(), link.idOffset(), link.identifierOffset(link.identifierCount()));
    }

    private long withTime(long hash, EventCursor link) {
        return (hash & ~timeBits) | (Math.floorMod(link.ts(), TIME_MODULUS) & timeBits);
    }

    private long keyOf(int lane, int block) {
        return keys.id((long) lane * BLOCKS_PER_LANE + block);
    }

    private static boolean isLinkWithId(EventCursor event) {
        return event.hasId() && event.op() == Op.LINK;
    }
}

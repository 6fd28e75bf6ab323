package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.profile.MemberRoster;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A Bloom filter of the keys that an epoch may read or affect: all that its unsettled events look up, and the members
 * of the profiles in its read set. It takes about one other key in 10,000 for one of them.
 */
public final class Footprint {
    private static final int BITS_PER_KEY = 20;
    private static final int PROBES = 8;
    /** Room for the keys that a {@link CatchUp} adds. */
    private static final int SPARE_KEYS = 64;

    private final byte[] bits;
    private boolean hasGiants;

    private Footprint(byte[] bits, boolean hasGiants) {
        this.bits = bits;
        this.hasGiants = hasGiants;
    }

    static Footprint of(Keys keys, EpochPlan plan) {
        LongArrayList found = new LongArrayList(4 * plan.unsettledEvents());
        EventKeys eventKeys = new EventKeys(keys);
        int number = 0;
        for (EventBatch batch : plan.batches()) {
            for (EventCursor event = batch.cursor(); event.next(); number++) {
                if (!plan.settled.get(number)) {
                    eventKeys.forEach(event, (_, key) -> found.add(key));
                }
            }
        }
        return of(keys, found, plan.readSet);
    }

    /** Adds to the list of the keys that the unsettled events look up. */
    static Footprint of(Keys keys, LongArrayList found, List<ByteReader> readSet) {
        boolean hasGiants = false;
        for (ByteReader part : readSet) {
            hasGiants |= forEachMember(keys, part, found::add);
        }
        Footprint footprint =
                new Footprint(new byte[(found.size() + SPARE_KEYS) * BITS_PER_KEY / Byte.SIZE], hasGiants);
        for (int i = 0; i < found.size(); i++) {
            footprint.add(found.getLong(i));
        }
        return footprint;
    }

    public static Footprint read(ByteReader in) {
        Footprint footprint = new Footprint(in.blob(), in.bool());
        if (footprint.bits.length == 0) {
            throw new MalformedException("a filter has no bits");
        }
        return footprint;
    }

    /**
     * False only if the epoch leaves this identifier in the profile that it has, with the same members, ID and version.
     * A giant's members are not listed, so an epoch that reads one may affect anything.
     */
    public boolean mayAffect(long identifierKey) {
        return hasGiants || mayContain(identifierKey);
    }

    boolean mayContain(long key) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bitOf(key, probe);
            if ((bits[bit >>> 3] & 1 << (bit & 7)) == 0) {
                return false;
            }
        }
        return true;
    }

    void add(long key) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bitOf(key, probe);
            bits[bit >>> 3] |= (byte) (1 << (bit & 7));
        }
    }

    void addMembers(Keys keys, ByteReader readSetPart) {
        hasGiants |= forEachMember(keys, readSetPart, this::add);
    }

    public int byteSize() {
        return bits.length + Long.BYTES;
    }

    public void writeTo(ByteWriter out) {
        out.blob(bits).bool(hasGiants);
    }

    /** Keys are hashes already, so two overlapping parts of one give all its probes. */
    private int bitOf(long key, int probe) {
        int hash = (int) key + probe * (int) (key >>> (Keys.BITS - Integer.SIZE));
        return (int) ((Integer.toUnsignedLong(hash) * bits.length * Byte.SIZE) >>> Integer.SIZE);
    }

    /** Returns whether an index entry leads to a giant. */
    private static boolean forEachMember(Keys keys, ByteReader readSetPart, LongConsumer action) {
        MemberRoster profile = new MemberRoster(keys);
        boolean giants = false;
        for (var mutation = new MutationCursor(readSetPart); mutation.next(); ) {
            if (mutation.meaning() == MutationCursor.Meaning.POINTS_AT_HANDLE) {
                giants |= Slice.isGiant(mutation.handle());
            } else if (mutation.replacesProfile() && mutation.record().hasMore()) {
                profile.read(mutation.record());
                for (int member = 0; member < profile.size(); member++) {
                    action.accept(profile.members().hash(member));
                }
            }
        }
        return giants;
    }
}

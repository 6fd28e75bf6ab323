package io.idgraph.graph.epoch;

import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileRecord;
import io.idgraph.graph.slice.Mutations;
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
    /** Filters of different sizes cannot be joined, so a union asks each. */
    private byte[][] parts = {};

    private Footprint(byte[] bits, boolean hasGiants) {
        this.bits = bits;
        this.hasGiants = hasGiants;
    }

    static Footprint of(Keys keys, EpochPlan plan) {
        LongArrayList found = new LongArrayList(4 * plan.unsettledEvents());
        plan.forEachKeyLookedUp(keys, found::add);
        boolean hasGiants = false;
        for (ByteReader part : plan.readSet) {
            hasGiants |= forEachMember(keys, part, found::add);
        }
        Footprint footprint =
                new Footprint(new byte[(found.size() + SPARE_KEYS) * BITS_PER_KEY / Byte.SIZE], hasGiants);
        found.forEach((LongConsumer) footprint::add);
        return footprint;
    }

    /** It cannot be written. */
    static Footprint union(List<Footprint> footprints) {
        int bytes = footprints.stream().mapToInt(part -> part.bits.length).sum();
        var union = new Footprint(new byte[bytes], footprints.stream().anyMatch(part -> part.hasGiants));
        union.parts = footprints.stream().map(part -> part.bits).toArray(byte[][]::new);
        return union;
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
        for (byte[] part : parts) {
            if (mayContain(part, key)) {
                return true;
            }
        }
        return mayContain(bits, key);
    }

    private static boolean mayContain(byte[] bits, long key) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bitOf(bits, key, probe);
            if ((bits[bit >>> 3] & 1 << (bit & 7)) == 0) {
                return false;
            }
        }
        return true;
    }

    void add(long key) {
        for (int probe = 0; probe < PROBES; probe++) {
            int bit = bitOf(bits, key, probe);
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
    private static int bitOf(byte[] bits, long key, int probe) {
        int hash = (int) key + probe * (int) (key >>> (Keys.BITS - Integer.SIZE));
        return (int) ((Integer.toUnsignedLong(hash) * bits.length * Byte.SIZE) >>> Integer.SIZE);
    }

    /** Returns whether an index entry leads to a giant. */
    private static boolean forEachMember(Keys keys, ByteReader readSetPart, LongConsumer action) {
        Profile profile = new Profile(keys);
        boolean[] giants = {false};
        Mutations.forEach(readSetPart, (meaning, _, value) -> {
            if (meaning == Mutations.Meaning.POINTS_AT_HANDLE) {
                giants[0] |= Slice.isGiant(value);
            } else if (meaning == Mutations.Meaning.RESHAPES_PROFILE || meaning == Mutations.Meaning.REPLACES_MARKS) {
                ByteReader record = Mutations.recordAt(readSetPart.array(), (int) value);
                if (record.hasMore()) {
                    ProfileRecord.read(record, profile);
                    for (int member = 0; member < profile.size(); member++) {
                        action.accept(profile.members().hash(member));
                    }
                }
            }
        });
        return giants[0];
    }
}

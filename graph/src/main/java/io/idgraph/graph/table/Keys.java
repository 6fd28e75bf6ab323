package io.idgraph.graph.table;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.idgraph.graph.identifier.HashedEmails;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's keyed hashes. Every record has a key of 48 bits, whose top 32 are its <i>point</i> and decide its shard.
 * These functions are part of the stored format.
 */
public final class Keys {
    public static final int BITS = 48;
    /** One past the largest key. */
    public static final long END = 1L << BITS;
    /** One past the largest point. */
    public static final long POINTS = 1L << 32;

    private static final Hasher64 PUBLIC_HASH = Hashing.komihash5_0();
    private static final long MASK = END - 1;
    private static final int BITS_BELOW_POINT = BITS - 32;
    private static final long FIRST_FACTOR = 0x9E3779B97F4BL;
    private static final long SECOND_FACTOR = 0xC2B2AE3D27D5L;
    private static final long THIRD_FACTOR = 0x165667B19E37L;

    private final long seed;
    private final int identifierBits;
    private final Hasher64 shortHash;

    private final long profileSalt;
    private final long idSalt;

    /** Made at its first use, since it takes 500 bytes. */
    private volatile @Nullable Hasher128 longHash;

    public Keys(long seed) {
        this(seed, BITS);
    }

    private Keys(long seed, int identifierBits) {
        this.seed = seed;
        this.identifierBits = identifierBits;
        shortHash = Hashing.komihash5_0(seed);

        profileSalt = shortHash.hashLongToLong(1);
        idSalt = shortHash.hashLongToLong(2);
    }

    /** Keys under which identifiers and pairs have only {@code 2^bits} hashes, to show that collisions are harmless. */
    public static Keys colliding(long seed, int bits) {
        return new Keys(seed, bits);
    }

    public static long point(long key) {
        return key >>> BITS_BELOW_POINT;
    }

    public static long firstKeyOf(long point) {
        return point << BITS_BELOW_POINT;
    }

    public long seed() {
        return seed;
    }

    /** See {@link Prefetch}. */
    public long prefetch() {
        return idSalt + shortHash.getHashBitSize();
    }

    /** An address has the key of its hash, if the two are one identifier. */
    public long identifier(byte[] packed, int offset, int length) {
        if (Fingerprint.isAt(packed, offset)) {
            return Fingerprint.keyAt(packed, offset);
        }
        byte[] hash = HashedEmails.canonical(packed, offset);
        return shorten(
                hash == null ? shortHash.hashBytesToLong(packed, offset, length) : shortHash.hashBytesToLong(hash));
    }

    public long identifier(byte[] packed) {
        return identifier(packed, 0, packed.length);
    }

    /** The key of a pair, from the keys of its ends in either order. */
    public long pair(long keyA, long keyB) {
        return shorten(shortHash.hashLongLongToLong(Math.min(keyA, keyB), Math.max(keyA, keyB)));
    }

    /** No two handles have the same key. */
    public long profile(long handle) {
        return permute(handle ^ profileSalt);
    }

    /** The handle whose {@link #profile} key this is. */
    public long handleOf(long profileKey) {
        long mixed = (profileKey ^ profileKey >>> 24) * inverse(THIRD_FACTOR) & MASK;
        mixed = (mixed ^ mixed >>> 23 ^ mixed >>> 46) * inverse(SECOND_FACTOR) & MASK;
        return ((mixed ^ mixed >>> 24) * inverse(FIRST_FACTOR) ^ profileSalt) & MASK;
    }

    /** No two ID counters have the same key. */
    public long id(long counter) {
        return permute(counter ^ idSalt);
    }

    /** Needs no key, and so costs no cache miss. With {@link #hash} it makes 128 bits. */
    public static long publicHash(byte[] bytes, int from, int to) {
        return PUBLIC_HASH.hashBytesToLong(bytes, from, to - from);
    }

    public long hash(byte[] bytes, int from, int to) {
        return shortHash.hashBytesToLong(bytes, from, to - from);
    }

    public OpHash op(byte[] bytes, int offset, int length) {
        Hasher128 hasher = longHash;
        if (hasher == null) {
            hasher = Hashing.xxh3_128(seed);
            longHash = hasher;
        }
        HashValue128 hash = hasher.hashBytesTo128Bits(bytes, offset, length);
        return new OpHash(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
    }

    private long shorten(long hash) {
        long kept = hash >>> (Long.SIZE - identifierBits);
        return identifierBits == BITS ? kept : permute(kept ^ profileSalt);
    }

    /** Scatters 48-bit values one to one: each step can be undone. */
    static long permute(long value) {
        long mixed = value * FIRST_FACTOR & MASK;
        mixed = (mixed ^ mixed >>> 24) * SECOND_FACTOR & MASK;
        mixed = (mixed ^ mixed >>> 23) * THIRD_FACTOR & MASK;
        return mixed ^ mixed >>> 24;
    }

    /** Newton's method: an odd number is its own inverse to 3 bits, and each step doubles them. */
    private static long inverse(long odd) {
        long inverse = odd;
        for (int bits = 3; bits < BITS; bits *= 2) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }
}

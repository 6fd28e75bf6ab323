package io.idgraph.graph.identifier;

import com.dynatrace.hash4j.hashing.Hashing;
import io.idgraph.wire.ByteWriter;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The two spellings of an email under {@code hashed_emails}: its <i>address</i> and its <i>hash</i>. Such an address
 * says so in its header, so whoever has the bytes needs no policy. The hash is the canonical spelling, from which keys
 * and names are made, since it can be had from either.
 */
public final class HashedEmails {
    private static final int DIGEST_BYTES = 32;
    private static final byte[] ZERO_HASH = hashWith(new byte[DIGEST_BYTES]);

    /** Where in a packed hash the digest starts. */
    public static final int DIGEST_AT = ZERO_HASH.length - DIGEST_BYTES;

    private static final Pattern BASE_64 = Pattern.compile("[A-Za-z0-9+/_-]{43}=?");
    private static final ThreadLocal<Hasher> HASHERS = ThreadLocal.withInitial(Hasher::new);

    private HashedEmails() {}

    public static boolean isAddress(byte[] bytes, int offset) {
        return PackedIdentifier.isOneWithItsHash(bytes, offset);
    }

    public static boolean isHash(byte[] bytes, int offset) {
        return bytes[offset] == ZERO_HASH[0]
                && bytes.length - offset >= ZERO_HASH.length
                && Arrays.equals(bytes, offset, offset + DIGEST_AT, ZERO_HASH, 0, DIGEST_AT);
    }

    static boolean isZeroHash(byte[] bytes, int offset) {
        return isHash(bytes, offset) && PackedIdentifier.equal(ZERO_HASH, 0, bytes, offset);
    }

    public static boolean isEither(byte[] bytes, int offset) {
        return isAddress(bytes, offset) || isHash(bytes, offset);
    }

    /** The packed hash of an address, which is shared and must not be changed. Null for any other identifier. */
    public static byte @Nullable [] canonical(byte[] bytes, int offset) {
        return isAddress(bytes, offset) ? HASHERS.get().hashOf(bytes, offset) : null;
    }

    /** For {@link #putHash}. */
    public static byte[] blankHash() {
        return ZERO_HASH.clone();
    }

    /** For an address that is unlikely to be hashed again soon, and so is not worth remembering. */
    public static void putHash(byte[] address, int offset, byte[] hash) {
        HASHERS.get().digest(address, offset, hash);
    }

    /** Whether one of the two is an address, and the other its hash. */
    public static boolean areAddressAndHash(byte[] a, int offsetA, byte[] b, int offsetB) {
        return isHashOf(a, offsetA, b, offsetB) || isHashOf(b, offsetB, a, offsetA);
    }

    /** The hash of an email in any spelling, in a tenant with or without {@code hashed_emails}. */
    public static Identifier hashOfAny(byte[] bytes, int offset) {
        ByteWriter packed = new ByteWriter().raw(bytes, offset, PackedIdentifier.length(bytes, offset));
        unify(packed);
        return Identifier.at(packed.array(), 0).canonical();
    }

    /** How often this thread has run SHA-256 on an address. */
    public static long digestsTaken() {
        return HASHERS.get().digests;
    }

    /** Gives a normalised identifier the bytes that it has under {@code hashed_emails}. */
    static void unify(ByteWriter packed) {
        byte[] bytes = packed.array();
        if (PackedIdentifier.kind(bytes, 0) == Kind.EMAIL) {
            PackedIdentifier.makeOneWithItsHash(bytes, 0);
        } else if (PackedIdentifier.countsAs(bytes, 0) == Kind.EMAIL && !isHash(bytes, 0)) {
            String value = PackedIdentifier.value(bytes, 0);
            if (BASE_64.matcher(value).matches()) {
                packed.resize(0);
                packed.raw(hashWith(
                        Base64.getDecoder().decode(value.replace('-', '+').replace('_', '/'))));
            }
        }
    }

    private static boolean isHashOf(byte[] hash, int hashOffset, byte[] address, int addressOffset) {
        return isAddress(address, addressOffset)
                && isHash(hash, hashOffset)
                && PackedIdentifier.equal(HASHERS.get().hashOf(address, addressOffset), 0, hash, hashOffset);
    }

    private static byte[] hashWith(byte[] digest) {
        return Identifier.of(Kind.EMAIL_HASH + ':' + HexFormat.of().formatHex(digest))
                .packed();
    }

    /** Remembers the last few addresses, since one event needs a hash several times. A miss in the cache costs as much as a digest. */
    private static final class Hasher {
        private static final int SLOT_BITS = 8;

        private final MessageDigest sha256;
        private final byte[] text = new byte[PackedText.BYTES_MAX];
        private final byte[][] addresses = new byte[1 << SLOT_BITS][];
        private final byte[][] hashes = new byte[1 << SLOT_BITS][];
        long digests;

        Hasher() {
            try {
                sha256 = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every Java platform has SHA-256", e);
            }
        }

        byte[] hashOf(byte[] bytes, int offset) {
            int length = PackedIdentifier.length(bytes, offset);
            int slot = (int) (Hashing.komihash5_0().hashBytesToLong(bytes, offset, length) >>> (Long.SIZE - SLOT_BITS));
            byte[] known = addresses[slot];
            if (known == null || !PackedIdentifier.isAt(known, 0, bytes, offset, length)) {
                digests++;
                hashes[slot] = digest(bytes, offset, blankHash());
                addresses[slot] = Arrays.copyOfRange(bytes, offset, offset + length);
            }
            return hashes[slot];
        }

        private byte[] digest(byte[] bytes, int offset, byte[] hash) {
            sha256.update(text, 0, PackedIdentifier.unpackValue(bytes, offset, text));
            try {
                sha256.digest(hash, DIGEST_AT, DIGEST_BYTES);
            } catch (DigestException e) {
                throw new IllegalStateException("a SHA-256 has 32 bytes", e);
            }
            return hash;
        }
    }
}

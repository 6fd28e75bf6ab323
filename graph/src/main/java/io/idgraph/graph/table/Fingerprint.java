package io.idgraph.graph.table;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An identifier without its value: the type that it counts as, and 128 bits of keyed hash. Whatever must outlive an
 * erasure names the identifier in this way. This is a stored format.
 *
 * @param high its {@linkplain Keys#identifier key}, and then the first 16 bits of a keyed SHA-256
 * @param low 64 more of those bits
 */
public record Fingerprint(String type, long high, long low) implements Comparable<Fingerprint> {
    /** Nobody can send this type. */
    private static final String STAND_IN_TYPE = "#erased";

    private static final byte[] STAND_IN_START =
            Arrays.copyOf(Identifier.of(STAND_IN_TYPE + ":type:hash").packed(), 2 + STAND_IN_TYPE.length());
    /** Added to the first byte, which in a packed identifier is always lower. */
    private static final int MARK = 0x40;

    private static final int BITS_BELOW_KEY = Long.SIZE - Keys.BITS;
    private static final int DIGITS_PER_LONG = 16;
    private static final Kind[] KINDS = Kind.values();
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Fingerprint::sha256);

    public static Fingerprint of(Keys keys, Identifier identifier) {
        return of(keys, identifier.packed(), 0);
    }

    /** It is the same for both spellings of an email, and for its {@link #standIn}. */
    public static Fingerprint of(Keys keys, byte[] packed, int offset) {
        Fingerprint standsFor = ofStandIn(packed, offset);
        if (standsFor != null) {
            return standsFor;
        }
        byte[] hash = HashedEmails.canonical(packed, offset);
        if (hash != null) {
            return of(keys, hash, 0);
        }
        int length = PackedIdentifier.length(packed, offset);
        MessageDigest sha256 = SHA_256.get();
        sha256.update(new ByteWriter(Long.BYTES).i64(keys.seed()).array());
        sha256.update(packed, offset, length);
        byte[] digest = sha256.digest();
        return new Fingerprint(
                PackedIdentifier.typeCountedAs(packed, offset),
                keys.identifier(packed, offset, length) << BITS_BELOW_KEY
                        | LittleEndian.getLong(digest, 0) >>> Keys.BITS,
                LittleEndian.getLong(digest, Long.BYTES));
    }

    /** The type that a packed identifier counts as, or that it stands in for. */
    public static String typeOf(byte[] packed, int offset) {
        Fingerprint standsFor = ofStandIn(packed, offset);
        return standsFor == null ? PackedIdentifier.typeCountedAs(packed, offset) : standsFor.type;
    }

    /** The same for its key. */
    public static long keyOf(Keys keys, Identifier identifier) {
        Fingerprint standsFor = ofStandIn(identifier.packed(), 0);
        return standsFor == null ? keys.identifier(identifier.packed()) : standsFor.key();
    }

    public static boolean isStandIn(byte[] packed, int offset) {
        int end = Math.min(packed.length, offset + STAND_IN_START.length);
        return packed[offset] == STAND_IN_START[0]
                && Arrays.equals(packed, offset, end, STAND_IN_START, 0, STAND_IN_START.length);
    }

    /** Null unless the packed identifier is a {@link #standIn}. */
    public static @Nullable Fingerprint ofStandIn(byte[] packed, int offset) {
        if (!isStandIn(packed, offset)) {
            return null;
        }
        String value = PackedIdentifier.value(packed, offset);
        int digits = value.length() - 2 * DIGITS_PER_LONG;
        return new Fingerprint(
                value.substring(0, digits - 1),
                HexFormat.fromHexDigitsToLong(value, digits, digits + DIGITS_PER_LONG),
                HexFormat.fromHexDigitsToLong(value, digits + DIGITS_PER_LONG, value.length()));
    }

    /** Whether what starts here is a written fingerprint, and not a packed identifier. */
    public static boolean isAt(byte[] bytes, int offset) {
        return (bytes[offset] & MARK) != 0;
    }

    public static Fingerprint read(ByteReader in) {
        Kind kind = KINDS[in.u8() - MARK];
        return new Fingerprint(kind == Kind.OTHER ? in.string() : kind.type(), in.i64(), in.i64());
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.u8(MARK + kind().ordinal());
        return (kind() == Kind.OTHER ? out.string(type) : out).i64(high).i64(low);
    }

    public byte[] toBytes() {
        return writeTo(new ByteWriter(1 + 2 * Long.BYTES)).toBytes();
    }

    public Kind kind() {
        return Kind.of(type);
    }

    public long key() {
        return high >>> BITS_BELOW_KEY;
    }

    /**
     * What a log shows in the identifier's place, such as {@code #erased:login:07c1…}. The rules take it for that
     * identifier while that is absent, so such a log can be replayed.
     */
    public Identifier standIn() {
        HexFormat hex = HexFormat.of();
        return Identifier.of(STAND_IN_TYPE + ':' + type + ':' + hex.toHexDigits(high) + hex.toHexDigits(low));
    }

    @Override
    public int compareTo(Fingerprint other) {
        return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}

package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;

/** One normalised identifier, as a value. The natural order is the stored one. */
public final class Identifier implements Comparable<Identifier> {
    public static final Comparator<Identifier> STRONGEST_FIRST =
            Comparator.comparing(Identifier::countsAs).thenComparing(Comparator.naturalOrder());

    private final byte[] packed;

    private Identifier(byte[] packed) {
        this.packed = packed;
    }

    /** Packs {@code type:value} as it stands. Text from outside must go through the normaliser instead. */
    public static Identifier of(String normalised) {
        int colon = normalised.indexOf(':');
        if (colon < 1 || colon > PackedIdentifier.TYPE_LENGTH_MAX) {
            throw new IllegalArgumentException("an identifier is type:value");
        }
        byte[] text = normalised.getBytes(UTF_8);
        ByteWriter out = new ByteWriter();
        Kind kind = Kind.of(normalised.substring(0, colon));
        PackedIdentifier.write(kind, text, colon, text, colon + 1, text.length - colon - 1, out);
        return new Identifier(out.toBytes());
    }

    /** A regular expression would cost a typed lookup as much as its tables do. */
    public static boolean isType(String text) {
        boolean valid = !text.isEmpty() && text.length() <= PackedIdentifier.TYPE_LENGTH_MAX;
        for (int i = 0; valid && i < text.length(); i++) {
            char c = text.charAt(i);
            valid = (c >= 'a' && c <= 'z') || (i > 0 && (c == '_' || (c >= '0' && c <= '9')));
        }
        return valid;
    }

    /** Copies the packed identifier that starts at {@code offset}. */
    public static Identifier at(byte[] bytes, int offset) {
        return new Identifier(Arrays.copyOfRange(bytes, offset, offset + PackedIdentifier.length(bytes, offset)));
    }

    public static Identifier read(ByteReader in) {
        int start = in.position();
        PackedIdentifier.skipChecked(in);
        return at(in.array(), start);
    }

    /** Writes the packed bytes alone, since they tell their own length. */
    public void writeTo(ByteWriter out) {
        out.raw(packed);
    }

    /** Shared, not copied: do not change it. */
    public byte[] packed() {
        return packed;
    }

    public Kind kind() {
        return PackedIdentifier.kind(packed, 0);
    }

    /** The kind that the rules take it for. */
    public Kind countsAs() {
        return PackedIdentifier.countsAs(packed, 0);
    }

    /** The one spelling by which it is named, if it {@linkplain HashedEmails has two}. */
    public Identifier canonical() {
        byte[] hash = HashedEmails.canonical(packed, 0);
        return hash == null ? this : new Identifier(hash);
    }

    public String type() {
        return PackedIdentifier.type(packed, 0);
    }

    @Override
    public int compareTo(Identifier other) {
        return PackedIdentifier.compare(packed, 0, other.packed, 0);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Identifier that && Arrays.equals(packed, that.packed);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(packed);
    }

    @Override
    public String toString() {
        return PackedIdentifier.text(packed, 0);
    }
}

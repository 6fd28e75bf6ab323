package io.idgraph.graph.lookup;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Gives identifiers their {@link LookupKey}s. This is part of the stored format, and the slot is part of the API: the
 * first 16 bits of the SHA-256 of the value in lower case. So an address and its hash have one slot, and any language
 * can work it out. Whoever chooses identifiers can crowd a slot, but not a place in a table.
 */
public final class LookupHasher {
    public static final int SLOT_BITS = 16;

    private static final ThreadLocal<ValueHasher> VALUE_HASHERS = ThreadLocal.withInitial(ValueHasher::new);

    private final Keys keys;

    public LookupHasher(Keys keys) {
        this.keys = keys;
    }

    public LookupKey keyOf(Identifier identifier) {
        return keyOf(identifier.packed(), 0);
    }

    /** For the packed identifier that starts here. */
    public LookupKey keyOf(byte[] packed, int offset) {
        byte[] hash = HashedEmails.canonical(packed, offset);
        if (hash != null) {
            return keyOf(hash, 0);
        }
        OpHash fingerprint = keys.op(packed, offset, PackedIdentifier.length(packed, offset));
        long key = (long) slotOf(packed, offset) << (Keys.BITS - SLOT_BITS) | fingerprint.low() >>> Integer.SIZE;
        return new LookupKey(key, fingerprint.high() & (Keys.END - 1));
    }

    private static int slotOf(byte[] packed, int offset) {
        return HashedEmails.isHash(packed, offset)
                ? slotAt(packed, offset + HashedEmails.DIGEST_AT)
                : slotAt(VALUE_HASHERS.get().digestOf(packed, offset), 0);
    }

    private static int slotAt(byte[] digest, int start) {
        return (digest[start] & 0xFF) << Byte.SIZE | (digest[start + 1] & 0xFF);
    }

    private static final class ValueHasher {
        private final byte[] text = new byte[PackedText.BYTES_MAX];
        private final byte[] digest = new byte[32];
        private final MessageDigest sha256;

        ValueHasher() {
            try {
                sha256 = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every Java platform has SHA-256", e);
            }
        }

        byte[] digestOf(byte[] packed, int offset) {
            sha256.update(text, 0, PackedIdentifier.valueInLowerCase(packed, offset, text));
            try {
                sha256.digest(digest, 0, digest.length);
            } catch (DigestException e) {
                throw new IllegalStateException("a SHA-256 has 32 bytes", e);
            }
            return digest;
        }
    }
}

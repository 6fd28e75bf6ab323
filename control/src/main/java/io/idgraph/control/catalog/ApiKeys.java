package io.idgraph.control.catalog;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.wire.ByteReader;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The tenants' keys. Only {@link #find} may be called off the loop. */
public final class ApiKeys {
    public static final int PER_TENANT_MAX = 1_000;
    public static final int TOTAL_MAX = 400_000;
    static final int OLD_TOTAL_MAX = 100_000;

    private static final int REVOKED_KEPT = TOTAL_MAX;

    final PackedList<KeyEntry> live = new PackedList<>(KeyEntry::read, KeyEntry::writeTo);

    /** Keeps a key from coming back, by a late repeat of the request that created it, or with a restored catalog. */
    final PackedList<KeyHash> revoked = new PackedList<>(KeyHash::read, KeyHash::writeTo);

    private final SlotIndex<KeyHash, KeyEntry> byHash = new SlotIndex<>(live, KeyEntry::hash);
    private final SlotIndex<String, KeyEntry> byTenant = new SlotIndex<>(live, KeyEntry::tenant);
    private final SlotIndex<String, KeyHash> revokedById = new SlotIndex<>(revoked, KeyHash::id);

    public @Nullable KeyEntry find(KeyHash hash) {
        return byHash.find(hash);
    }

    /** Oldest first. */
    public List<KeyEntry> of(String tenant) {
        return byTenant.findAll(tenant);
    }

    /** Oldest first. */
    public List<KeyEntry> all() {
        return live.stream().toList();
    }

    public int count() {
        return live.size();
    }

    public @Nullable KeyHash findRevoked(String id) {
        return revokedById.find(id);
    }

    boolean isRevoked(KeyHash hash) {
        return !revoked.isEmpty() && findRevoked(hash.id()) != null;
    }

    public Collection<KeyHash> revoked() {
        return revoked;
    }

    void add(KeyEntry key) {
        add(key, TOTAL_MAX);
    }

    void add(KeyEntry key, int totalMax) {
        boolean hasRoom = live.size() < totalMax && of(key.tenant()).size() < PER_TENANT_MAX;
        if (hasRoom && !isRevoked(key.hash()) && find(key.hash()) == null) {
            enter(key);
        }
    }

    /** Even a key that is unknown here, since another backup may have it. */
    void revoke(KeyHash hash) {
        KeyEntry key = find(hash);
        if (key != null) {
            int slot = byHash.slotOf(hash);
            byHash.remove(hash, slot);
            byTenant.remove(key.tenant(), slot);
            live.removeAt(slot);
        }
        if (!isRevoked(hash)) {
            enterRevoked(hash);
        }
    }

    void restore(ByteReader in, int format) {
        in.list(format > 1 ? KeyEntry::read : KeyEntry::readUnnamed).forEach(this::enter);
        in.list(KeyHash::read).forEach(this::enterRevoked);
    }

    private void enter(KeyEntry key) {
        int slot = live.append(key);
        byHash.add(key.hash(), slot);
        byTenant.add(key.tenant(), slot);
    }

    private void enterRevoked(KeyHash hash) {
        int slot = revoked.append(hash);
        revokedById.add(hash.id(), slot);
        int oldest = slot - REVOKED_KEPT;
        if (oldest >= 0) {
            revokedById.remove(Objects.requireNonNull(revoked.get(oldest)).id(), oldest);
            revoked.removeAt(oldest);
        }
    }
}

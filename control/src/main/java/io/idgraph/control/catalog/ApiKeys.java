package io.idgraph.control.catalog;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tenants' keys. Only {@link #find} may be called off the loop. */
public final class ApiKeys {
    public static final int PER_TENANT_MAX = 1_000;
    public static final int TOTAL_MAX = 400_000;
    static final int OLD_TOTAL_MAX = 100_000;
    private static final int REVOKED_KEPT = TOTAL_MAX;

    private final Map<KeyHash, KeyEntry> byHash = new ConcurrentHashMap<>();
    private final Map<String, List<KeyEntry>> byTenant = new TreeMap<>();

    /** Keeps a key from coming back, by a late repeat of the request that created it, or with a restored catalog. */
    private final SequencedMap<String, KeyHash> revokedById = new LinkedHashMap<>();

    public @Nullable KeyEntry find(KeyHash hash) {
        return byHash.get(hash);
    }

    /** Oldest first. */
    public List<KeyEntry> of(String tenant) {
        return List.copyOf(byTenant.getOrDefault(tenant, List.of()));
    }

    public List<KeyEntry> all() {
        return byTenant.values().stream().flatMap(List::stream).toList();
    }

    public @Nullable KeyHash findRevoked(String id) {
        return revokedById.get(id);
    }

    boolean isRevoked(KeyHash hash) {
        return revokedById.containsKey(hash.id());
    }

    public Collection<KeyHash> revoked() {
        return Collections.unmodifiableCollection(revokedById.values());
    }

    void add(KeyEntry key) {
        add(key, TOTAL_MAX);
    }

    void add(KeyEntry key, int totalMax) {
        boolean hasRoom = byHash.size() < totalMax
                && byTenant.getOrDefault(key.tenant(), List.of()).size() < PER_TENANT_MAX;
        if (hasRoom && !isRevoked(key.hash()) && byHash.putIfAbsent(key.hash(), key) == null) {
            byTenant.computeIfAbsent(key.tenant(), _ -> new ArrayList<>()).add(key);
        }
    }

    /** Even a key that is unknown here, since another backup may have it. */
    void revoke(KeyHash hash) {
        KeyEntry key = byHash.remove(hash);
        if (key != null) {
            byTenant.getOrDefault(key.tenant(), new ArrayList<>()).remove(key);
        }
        revokedById.put(hash.id(), hash);
        if (revokedById.size() > REVOKED_KEPT) {
            revokedById.pollFirstEntry();
        }
    }

    void restore(ByteReader in, int format) {
        in.list(format > 1 ? KeyEntry::read : KeyEntry::readUnnamed).forEach(this::add);
        in.list(KeyHash::read).forEach(hash -> revokedById.put(hash.id(), hash));
    }

    void writeTo(ByteWriter out) {
        out.list(all(), KeyEntry::writeTo);
        out.list(revoked(), KeyHash::writeTo);
    }
}

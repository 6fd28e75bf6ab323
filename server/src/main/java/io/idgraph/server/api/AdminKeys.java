package io.idgraph.server.api;

import io.idgraph.control.api.KeyHash;
import java.util.List;

/** The cluster's admin key, or while that is being changed, the old and the new. Any thread. */
public final class AdminKeys {
    private volatile List<KeyHash> hashes = List.of();

    public static AdminKeys of(String key) {
        var keys = new AdminKeys();
        keys.replace(List.of(key));
        return keys;
    }

    public void replace(List<String> keys) {
        hashes = keys.stream().map(KeyHash::of).toList();
    }

    boolean contains(KeyHash hash) {
        return hashes.contains(hash);
    }
}

package io.idgraph.server.api;

import io.idgraph.control.api.KeyHash;
import java.util.List;

/** The cluster's admin key, and while it is being changed the other one too. All of a node's threads share it. */
public final class AdminKeys {
    private volatile List<KeyHash> hashes = List.of();

    public AdminKeys(List<String> keys) {
        replace(keys);
    }

    public void replace(List<String> keys) {
        hashes = keys.stream().map(KeyHash::of).toList();
    }

    boolean contains(KeyHash hash) {
        return hashes.contains(hash);
    }
}

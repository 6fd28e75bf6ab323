package io.idgraph.control.catalog;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Every deletion, kept for ever so that nothing which goes back can undo one. */
public final class DeletedTenants {
    private final Map<Long, Deletion> byLineage = new LinkedHashMap<>();
    private final Map<String, Integer> erasByName = new HashMap<>();
    private final Map<String, List<Integer>> numbersByName = new ConcurrentHashMap<>();
    private final Map<Integer, Set<Long>> rootsByTenant = new HashMap<>();

    /** The catalog's version after each name's last deletion. Versions order them without any clock. */
    private final Map<String, Long> versionsByName = new ConcurrentHashMap<>();

    private volatile long lastVersion;

    /** That of the last deletion since {@link Feature#NUMBERED_DELETIONS}, or 0. Any thread. */
    public long lastVersion() {
        return lastVersion;
    }

    /** The same for one name. */
    public long lastVersionOf(String name) {
        return versionsByName.getOrDefault(name, 0L);
    }

    void number(String name, long version) {
        versionsByName.put(name, version);
        lastVersion = Math.max(lastVersion, version);
    }

    public Collection<Deletion> all() {
        return Collections.unmodifiableCollection(byLineage.values());
    }

    boolean covers(int tenant, long seed) {
        Set<Long> roots = rootsByTenant.get(tenant);
        return roots != null && roots.contains(TenantLineage.ofSeed(seed).id());
    }

    Stream<Integer> ids() {
        return rootsByTenant.keySet().stream();
    }

    boolean hasNumber(int tenant) {
        return rootsByTenant.containsKey(tenant);
    }

    public boolean coversLineage(long lineage) {
        return byLineage.containsKey(lineage);
    }

    public int eraOf(String name) {
        return erasByName.getOrDefault(name, 0);
    }

    /** Oldest first. Any thread. */
    public List<Integer> numbersOf(String name) {
        return numbersByName.getOrDefault(name, List.of());
    }

    void add(Deletion deletion) {
        if (byLineage.putIfAbsent(deletion.lineage().id(), deletion) == null) {
            erasByName.merge(deletion.name(), deletion.era(), Math::max);
            numbersByName
                    .computeIfAbsent(deletion.name(), _ -> new CopyOnWriteArrayList<>())
                    .add(deletion.tenant());
            rootsByTenant
                    .computeIfAbsent(deletion.tenant(), _ -> new HashSet<>())
                    .add(deletion.lineage().root());
        }
    }

    void restore(ByteReader in) {
        in.list(Deletion::read).forEach(this::add);
    }

    void writeTo(ByteWriter out) {
        out.list(all(), Deletion::writeTo);
    }

    void restoreVersions(ByteReader in) {
        in.list(item -> Map.entry(item.string(), item.varint()))
                .forEach(last -> number(last.getKey(), last.getValue()));
    }

    void writeVersions(ByteWriter out) {
        out.list(
                new TreeMap<>(versionsByName).entrySet(),
                (last, item) -> item.string(last.getKey()).varint(last.getValue()));
    }
}

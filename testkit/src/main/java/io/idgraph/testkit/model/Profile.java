package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A live view of one connected component. It is valid until the model takes its next event. */
public final class Profile {
    final long id;
    final List<String> members = new ArrayList<>(2);
    private final Map<String, Integer> countsByType = new HashMap<>(4);
    String owner;
    long version;
    int linkedPairs;

    Profile(long id, String owner, long version) {
        this.id = id;
        this.owner = owner;
        this.version = version;
    }

    /** The model's own number for the profile. The system's IDs match these up to a renaming. */
    public long id() {
        return id;
    }

    public long version() {
        return version;
    }

    /** In no particular order. */
    public List<String> members() {
        return Collections.unmodifiableList(members);
    }

    int count(String type) {
        return countsByType.getOrDefault(type, 0);
    }

    void rename(String hash, String address) {
        members.remove(hash);
        countsByType.merge(Identifiers.typeOf(hash), -1, Integer::sum);
        add(address);
        owner = owner.equals(hash) ? address : owner;
    }

    void add(String identifier) {
        members.add(identifier);
        countsByType.merge(Identifiers.typeOf(identifier).intern(), 1, Integer::sum);
    }
}

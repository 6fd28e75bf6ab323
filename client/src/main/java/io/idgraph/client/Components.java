package io.idgraph.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Which identifiers some pairs connect: a union-find with path halving. */
final class Components {
    private final Map<String, String> parents = new HashMap<>();

    void join(List<String> pair) {
        parents.put(rootOf(pair.get(0)), rootOf(pair.get(1)));
    }

    boolean joins(List<String> pair) {
        return rootOf(pair.get(0)).equals(rootOf(pair.get(1)));
    }

    /** The same if these were joined too, which they do not stay. */
    boolean joinsWith(List<String> pair, Stream<List<String>> more) {
        if (joins(pair)) {
            return true;
        }
        var ofRoots = new Components();
        more.forEach(each -> ofRoots.join(rootsOf(each)));
        return ofRoots.joins(rootsOf(pair));
    }

    private List<String> rootsOf(List<String> pair) {
        return pair.stream().map(this::rootOf).toList();
    }

    String rootOf(String identifier) {
        String at = identifier;
        while (!parentOf(at).equals(at)) {
            String grandparent = parentOf(parentOf(at));
            parents.put(at, grandparent);
            at = grandparent;
        }
        return at;
    }

    private String parentOf(String identifier) {
        return parents.getOrDefault(identifier, identifier);
    }
}

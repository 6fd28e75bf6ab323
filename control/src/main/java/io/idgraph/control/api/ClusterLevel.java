package io.idgraph.control.api;

/** The cluster's level, as far as this loop knows. A level fixes formats, messages, rules and parsing, and never falls. */
public interface ClusterLevel {
    int current();

    /**
     * Notes that the cluster has reached this level. Call it before reading anything that follows the news.
     *
     * @throws IllegalStateException if this release is too old for that level. The node then stops
     */
    void reach(int level);
}

package io.idgraph.graph.result;

import org.jspecify.annotations.Nullable;

/**
 * What a link that asked is told of one of its strongest identifiers: its profile just after the link's entry.
 *
 * @param place of the identifier in the link
 * @param profileId null if the link left the identifier out, or is from before it passed to another person
 * @param version 0 if there is no ID
 */
public record Stamp(int place, @Nullable String profileId, long version) {}

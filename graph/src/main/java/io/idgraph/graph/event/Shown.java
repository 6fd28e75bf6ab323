package io.idgraph.graph.event;

/**
 * The profile that an erasure's sender saw, and means.
 *
 * @param idBits those that the text of the profile's ID shows
 */
public record Shown(long idBits, long version) {}

package io.idgraph.graph.slice;

/** The owner of a public ID: its index key finds candidate profiles, and its age tells it from other members. */
public record Owner(long key, long age) {}

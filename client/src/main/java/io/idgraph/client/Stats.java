package io.idgraph.client;

import java.util.SortedMap;

/**
 * A tenant's exact counts at one position. Those of 0 are left out.
 *
 * @param profilesBySize by each bucket's lower end: 1, 2, 4, 8 and so on
 */
public record Stats(
        long asOf,
        SortedMap<String, Long> identifiersByType,
        SortedMap<Integer, Long> profilesBySize,
        SortedMap<String, Long> heldByReason) {}

package io.idgraph.control.api;

import java.util.SortedMap;

/**
 * What operators see of losses.
 *
 * @param lastEnded the number of the last census that has ended, or 0
 * @param verdicts each tenant's latest, by name
 */
public record CensusView(
        boolean isOpen, int lastEnded, boolean areKeysSuspended, SortedMap<String, Verdict> verdicts) {}

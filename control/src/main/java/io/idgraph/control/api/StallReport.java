package io.idgraph.control.api;

import io.idgraph.replication.Stall;
import java.util.List;

/**
 * The groups that wait for an operator, in order of ID.
 *
 * @param silentNodes those that did not answer, and may know of more
 */
public record StallReport(List<Stall> stalls, List<String> silentNodes) {}

/**
 * The control group's state machine, and what its leader does with heartbeats and requests. Start at {@code
 * Coordinator}.
 *
 * <ul>
 *   <li>Heartbeats are never logged. A new leader learns the state of the nodes from their next ones.
 *   <li>A round of planning begins only after the last one has committed, so no plan is made twice.
 *   <li>A request that reads or changes the catalog first passes a read barrier, so a deposed leader cannot answer it.
 *   <li>A deleted tenant's name is given to another only after the old tenant's home has logged its end.
 * </ul>
 */
package io.idgraph.control.leader;

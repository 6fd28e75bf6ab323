/**
 * Requests and replies between nodes, and finding the replica of a group that will answer. Start at {@link
 * io.idgraph.rpc.Calls}.
 *
 * <ul>
 *   <li>A request may run more than once, so every handler must make a repeat harmless.
 *   <li>A call that has timed out may have run. A request of a method that expires cannot begin afterwards, however
 *       late it arrives.
 *   <li>Deadlines travel in terms of the receiver's monotonic clock, so no wall clock has to be right.
 *   <li>The ordinals of {@code Method} and {@code Failure} travel between nodes, so new constants go at the end.
 * </ul>
 */
package io.idgraph.rpc;

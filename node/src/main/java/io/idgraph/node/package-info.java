/**
 * One node's protocol code. Start at {@link io.idgraph.node.Node}, which puts it together.
 *
 * <p>Checks on peers are against mistakes, since a Raft leader could write anything. Events and policies are checked in
 * full before they are proposed. Write sets, moving homes and answers to an epoch's questions are checked for form
 * only: they come from replicated state, so a wrong record in one is a bug or bad memory.
 *
 * <p>An exception stops as little as it can:
 *
 * <ul>
 *   <li>In a committed command, it stops that tenant. Each replica reloads the shard, and halts the tenant just before
 *       the command.
 *   <li>In a tenant's sequencer, it fails the writes under way, and a new sequencer takes over.
 *   <li>In a call or a callback, it fails that call.
 *   <li>Anywhere else on the loop, it stops the node.
 * </ul>
 */
package io.idgraph.node;

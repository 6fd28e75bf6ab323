/**
 * Checkpoints: their files, when one is due, and writing, serving and fetching them. Start at {@code Checkpoints}.
 *
 * <ul>
 *   <li>A group has one checkpoint on a disk. A new one is written as a draft, which replaces it in one step.
 *   <li>A replica never writes and fetches at the same time, since both use the draft's file.
 *   <li>Every frame is checksummed, and is checked before it is sent to another replica.
 *   <li>While a replica fetches a checkpoint, the other voters keep the log that follows it. Only progress renews that
 *       lease, so a dead replica holds no log.
 * </ul>
 */
package io.idgraph.replication.checkpoint;

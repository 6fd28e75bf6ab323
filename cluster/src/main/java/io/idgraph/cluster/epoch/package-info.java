/**
 * Saves the events of a spread tenant, whose records lie in slices on several shards. Start at {@code Epochs}, which
 * runs on the leader of the tenant's home, the shard that orders its log. An <i>epoch</i> is one batch of events, and
 * has four stages:
 *
 * <ol>
 *   <li>Draft: ask the slices for the records that the rules may read.
 *   <li>Commit: log the events and those records as one entry of the home.
 *   <li>Run: each replica of the home runs the rules, which give a <i>write set</i> of changes for each slice.
 *   <li>Deliver: each slice commits its write set to its own log.
 * </ol>
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The home's log alone decides the result. Running an epoch asks no slice, so all replicas compute the same write
 *       sets.
 *   <li>Epochs are proposed in the order of their drafts. If one draft fails, all waiting drafts go back to the queue,
 *       since a later one may hold the rest of the same request.
 *   <li>A draft names the last epoch that it is sure to have seen. Before it runs, it is corrected from the write sets of
 *       the epochs since.
 *   <li>An erasure is drafted only after all earlier epochs have run, since that correction cannot find what it reads.
 *   <li>While an epoch is drafted or proposed, no other kind of write changes the tenant.
 *   <li>A write is acknowledged once its epoch has run, which may be before the delivery. Under overload {@code HeldAcks}
 *       waits for the delivery too, for up to a second, so that lookups need not.
 *   <li>The home's replicated state keeps every write set that a slice may lack, and a new leader sends those again.
 *       A slice applies each once, and in order, even if several are on their way.
 *   <li>Proposals wait while about 12 deliveries are under way, so a slow slice bounds what the home must keep.
 * </ul>
 */
package io.idgraph.cluster.epoch;

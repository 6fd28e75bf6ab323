/**
 * A write's way from its gateway, the node that received it, into a shard's log. Start at {@code EventSender}, whose
 * calls {@code EventWrites} serves. A call goes to one shard's leader, and has a <i>part</i> with the events of each
 * tenant whose log that shard orders.
 *
 * <ul>
 *   <li>A part is reported as saved only after its events are committed and the rules have run on them.
 *   <li>A gateway resends a part under the same request ID, also when the tenant has moved to another shard. The
 *       tenant's replicated {@code Receipts} count how many of that request's events are in the log. So a second copy
 *       adds only the rest, in order, and no event is logged twice.
 *   <li>A second copy that finds the first still under way at the same leader waits for its result.
 *   <li>Parts of many tenants may share one log entry. If the entry declines a part, that part joins its tenant's queue
 *       only after the entry has run, since only the log can show that no other copy has saved it.
 *   <li>Each part ends by itself, so one tenant's refusal fails no other tenant's events.
 *   <li>Once an attempt may have been saved, a later refusal is not reported as if nothing was. {@code UnknownOutcome}
 *       remembers this between attempts.
 *   <li>Events that come from another node are checked before they are logged. A committed batch that the rules cannot
 *       run would fail on every replica, and again at each start.
 * </ul>
 */
package io.idgraph.cluster.write;

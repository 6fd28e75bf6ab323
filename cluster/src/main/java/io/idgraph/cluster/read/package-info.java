/**
 * Serves reads on the shards that hold a tenant's records and history. Start at {@code HomeReads}: a read begins at the
 * tenant's home, the shard that orders its log. The home answers for a whole tenant itself. For a spread tenant it
 * gives a <i>view</i>, which is a position in the log and the epoch that each slice must have applied.
 *
 * <ul>
 *   <li>A default read sees every write that was acknowledged before it began. Its position counts only once a majority
 *       has confirmed, in a round that began after the read, that the home's leader still leads.
 *   <li>A read with a least position is never answered from an earlier one. Any replica may serve it, but only while
 *       that replica can show that it is under 8 seconds behind.
 *   <li>Only the leader may say that a position lies beyond the log's end. A follower waits, or sends the caller to
 *       another node.
 *   <li>An <i>early</i> view leaves out epochs that are still being delivered. It is good only for the identifiers that
 *       those epochs cannot have changed.
 *   <li>An export shows one position. The tenant's writes pause until every slice has pinned its profiles.
 *   <li>A page of the log or the changes has no gap. If what follows the caller's position was dropped or lost, the read
 *       fails as gone.
 * </ul>
 */
package io.idgraph.cluster.read;

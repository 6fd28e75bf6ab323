/**
 * Gets erased values and deleted tenants out of every node's files.
 *
 * <p>A purge first drops the tenant's log and changes through the erasure. Every node then writes new checkpoints of
 * all its shards, deletes its older log segments, and overwrites the freed parts of its scratch file. That is costly,
 * so all tenants' purges share one rewrite an hour, unless a policy asks for under 16 hours. If the archive is down, a
 * purge waits 30 seconds and goes on, and the tenant gets a new snapshot later. A tenant's home keeps the dates of its
 * erasures in replicated state ({@code Purges}).
 *
 * <ul>
 *   <li>{@code purged_to} passes an erasure only when all nodes have rewritten their files, including those that once
 *       had a replica.
 *   <li>{@code archive_purged_to} never passes {@code purged_to}. It rises only when a listing shows nothing old enough
 *       to have the values, and never by a clock. Earlier folders and former archives hold it back.
 *   <li>An event that names an erased value again puts it back into the log, and lowers both until its own purge.
 *   <li>Nothing is dropped or pruned unless most clocks agree that it is due.
 *   <li>If a tenant misses its snapshots, expired log objects are rewritten with only its records, so it holds back no
 *       other tenant.
 * </ul>
 */
package io.idgraph.backup.purge;

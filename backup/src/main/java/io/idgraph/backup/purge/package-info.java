/**
 * Gets erased values and deleted tenants out of every node's files.
 *
 * <p>A purge first drops the tenant's log and changes through the erasure. Every node then writes new checkpoints of
 * all its shards, deletes its older log segments, and overwrites the freed parts of its scratch file. That is costly,
 * so all tenants' purges share one rewrite an hour, unless a policy asks for under 16 hours. An event that names an
 * erased value again is purged in its turn. If the archive is down, a purge waits 30 seconds and goes on, and the
 * tenant gets a new snapshot later.
 */
package io.idgraph.backup.purge;

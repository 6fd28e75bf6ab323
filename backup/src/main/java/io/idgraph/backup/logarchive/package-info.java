/**
 * Writes the shards' logs to the archive, and reads one tenant's back out of them.
 *
 * <p>Each record carries a digest of its tenant's log up to it, and that of the record before, so a restore never joins
 * two histories. It takes repeated records once, and of two histories follows the one that has leapt past the other. It
 * stops at a gap, and at two histories without a leap. A damaged or missing object stops every tenant that has no later
 * record or snapshot, since nothing says whose records it held.
 */
package io.idgraph.backup.logarchive;

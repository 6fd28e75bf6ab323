/**
 * What a node keeps on disk: the one log that its groups share, each group's index into it, and reading it back.
 *
 * <p>Log segments and checkpoints share one container. Integers are little-endian, and checksums are CRC-32C. Later
 * versions must keep the file header, or an older release would take their files for damaged ones.
 *
 * <pre>
 * file header, 20 bytes    "IDGR", format version, random salt, checksum
 * frame header, 16 bytes   seal (from the salt and the frame's offset and length), length, checksum of the content
 * </pre>
 *
 * <p>A checkpoint has a frame with its group, index, term and members, then frames of state, then an empty frame. A
 * segment's first frame names the previous segment, its length and the directory's identity. Each later frame is one
 * fsync's worth of these records:
 *
 * <pre>
 * Entry    group, index, term, kind, payload; it replaces that group's entries from its index on
 * Clear    drops a group's entries, as when a fetched checkpoint is ahead of them
 * Group    term, vote, a committed position with its members, whether it is proven, the entry that removed it
 * Commit   how far a group is known to be committed
 * Disk     the disk's incarnation, and the oldest segment that should exist
 * Runs     the node's starts and its progress since it was last unproven, or one peer's newest
 * </pre>
 *
 * <p>Every segment repeats the last four kinds, so that older segments can be deleted. A last frame that is cut short
 * or has a blank sector is a torn write that nobody was told of, and is dropped.
 */
package io.idgraph.replication.log;

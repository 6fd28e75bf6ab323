/**
 * A tenant at one position, in an archive: taking it while writes go on, and loading it into a stand-in, which is a
 * tenant that has no name yet.
 *
 * <ul>
 *   <li>The home and all slices open their scans during one pause of the tenant's writes, so the parts show the same
 *       position.
 *   <li>The manifest is written last, so a snapshot that has one is whole.
 *   <li>A step of loading counts once however often it is sent, so it can be repeated at a new leader.
 * </ul>
 */
package io.idgraph.backup.snapshot;

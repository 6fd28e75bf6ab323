/**
 * Decides which tenants may go on after shards have gone back, and sets the others aside.
 *
 * <p>A reopened shard stays closed until the control leader has asked every shard what it has. A tenant is sound if it
 * has one finished home, and that home's kept write sets lead each slice to its position. An earlier home or earlier
 * records on a shard that went back are cleared. A tenant is set aside if:
 *
 * <ul>
 *   <li>a slice lacks more than those write sets, or has one that the home lost;
 *   <li>it has no home, an unfinished one, or only one that had since moved on;
 *   <li>another shard or the archive has a later position;
 *   <li>the archive may have had one: its log is damaged, or the cluster went on without it.
 * </ul>
 *
 * <p>Shards answer at different moments, so nothing is set aside or cleared unless two rounds agree. One control entry
 * then saves the verdicts, and the shards open. A new leader may repeat any step.
 */
package io.idgraph.backup.census;

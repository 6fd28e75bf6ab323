/** What drives the archive: its setting, the schedule of snapshots, the register, pruning and checks. */
package io.idgraph.backup.schedule;

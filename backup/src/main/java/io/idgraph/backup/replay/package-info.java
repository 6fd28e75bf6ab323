/** Runs a tenant's log again on a stand-in, for a restore or a recovery. */
package io.idgraph.backup.replay;

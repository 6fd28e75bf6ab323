package io.idgraph.cluster.api;

/**
 * How far a tenant's recovery has come.
 *
 * @param position that of the last entry replayed; once it is done, the tenant's
 * @param logEnd where the old tenant had stopped
 */
public record RecoveryProgress(boolean done, long position, long logEnd) {}

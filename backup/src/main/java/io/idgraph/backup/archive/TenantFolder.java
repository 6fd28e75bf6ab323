package io.idgraph.backup.archive;

/** Where one cluster keeps the snapshots, log and removals of one lineage. */
public record TenantFolder(long cluster, long lineage) {}

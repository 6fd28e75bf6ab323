package io.idgraph.cluster.shard;

/** The heap that a tenant's replica takes beside its records. The figures are measured: see journal/many-tenants.md. */
final class TenantObjects {
    /** With the tenant's entries in the history. */
    private static final long HOME_BYTES = 3_500;

    /** Its sequencer, receipts and buffers. */
    private static final long IN_USE_BYTES = 3 << 10;
    /** The tables have objects for each size of record, of which there are only so many. */
    private static final long TABLES_BYTES_MAX = 4 << 10;

    private TenantObjects() {}

    static boolean isAboutEmpty(long bytes) {
        return bytes < HOME_BYTES + IN_USE_BYTES;
    }

    static long heapBytes(long recordBytes, boolean isHome) {
        return (isHome ? HOME_BYTES : 0)
                + (recordBytes == 0 ? 0 : IN_USE_BYTES + Math.min(TABLES_BYTES_MAX, recordBytes / 2));
    }
}

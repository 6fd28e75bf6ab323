package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Set;

/**
 * The cluster's archive.
 *
 * @param url empty if there is none. It never holds credentials
 * @param keepMillis how far back a restore must be able to go
 * @param cluster the ID under which the cluster writes there, or 0 if it may only read, as after a restore. Each
 *     {@code backup set} that starts the writing draws a new one, so no two histories share one
 * @param former those at other URLs with which it has business left. Since level 2
 */
public record BackupSetting(String url, long keepMillis, long cluster, List<Former> former) {
    public static final BackupSetting NONE = new BackupSetting("", 0, 0);

    private static final long STORED_IF_ANY_FORMER = 1L << 62;

    /**
     * An archive that the cluster has left, or has restored tenants from while it had another.
     *
     * @param cluster its folder there, or 0 if it only read
     * @param awaitsMark whether the archive has yet to be told so
     * @param holdsPurges false if it was abandoned. Otherwise it has erased values until it is deleted
     * @param sources the lineages that were restored from it, or none if it may have any of the cluster's tenants
     */
    public record Former(String url, long cluster, boolean awaitsMark, boolean holdsPurges, Set<Long> sources) {
        public Former(String url, long cluster, boolean awaitsMark, boolean holdsPurges) {
            this(url, cluster, awaitsMark, holdsPurges, Set.of());
        }

        public Former with(boolean stillAwaitsMark, boolean stillHoldsPurges) {
            return new Former(url, cluster, stillAwaitsMark, stillHoldsPurges, sources);
        }

        private boolean holdsPurgesOf(TenantLineage tenant) {
            return holdsPurges
                    && (sources.isEmpty() || tenant.ancestors().stream().anyMatch(sources::contains));
        }

        public boolean mayHaveValuesIn(long folder) {
            return cluster == 0 || folder <= cluster;
        }

        static Former read(ByteReader in) {
            return new Former(in.string(), in.i64(), in.bool(), in.bool(), Set.copyOf(in.list(ByteReader::i64)));
        }

        void writeTo(ByteWriter out) {
            out.string(url).i64(cluster).bool(awaitsMark).bool(holdsPurges);
            out.list(sources.stream().sorted().toList(), (source, item) -> item.i64(source));
        }
    }

    public BackupSetting(String url, long keepMillis, long cluster) {
        this(url, keepMillis, cluster, List.of());
    }

    public static BackupSetting read(ByteReader in) {
        String url = in.string();
        long stored = in.varint();
        return new BackupSetting(
                url,
                stored & ~STORED_IF_ANY_FORMER,
                in.i64(),
                (stored & STORED_IF_ANY_FORMER) == 0 ? List.of() : List.copyOf(in.list(Former::read)));
    }

    public void writeTo(ByteWriter out) {
        out.string(url)
                .varint(former.isEmpty() ? keepMillis : keepMillis | STORED_IF_ANY_FORMER)
                .i64(cluster);
        if (!former.isEmpty()) {
            out.list(former, Former::writeTo);
        }
    }

    /** Without those that need nothing more. The present archive is watched in any case. */
    public BackupSetting withFormer(List<Former> all) {
        return new BackupSetting(
                url,
                keepMillis,
                cluster,
                all.stream()
                        .map(one -> one.with(
                                one.awaitsMark && (one.cluster != 0 || !one.url.equals(url)),
                                one.holdsPurges && !one.url.equals(url)))
                        .filter(one -> one.awaitsMark || one.holdsPurges)
                        .distinct()
                        .toList());
    }

    /** The former archives that still have what this tenant erases now. */
    public List<Former> holdingPurgesOf(TenantLineage tenant) {
        return former.stream().filter(one -> one.holdsPurgesOf(tenant)).toList();
    }

    public boolean hasArchive() {
        return !url.isEmpty();
    }

    public boolean writes() {
        return cluster != 0;
    }

    /** Whether the cluster wrote there until its disks went back. One that a restore has only read keeps nothing. */
    public boolean wasWritten() {
        return hasArchive() && !writes() && keepMillis > 0;
    }

    /** For a cluster that has gone back. */
    public BackupSetting readOnly() {
        return new BackupSetting(url, keepMillis, 0, former);
    }
}

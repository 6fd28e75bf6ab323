package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.wire.ByteReader;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant's archived log is replayed on.
 *
 * @param snapshot null for a tenant that has none yet, whose log then has to reach back to its birth
 */
public record Base(
        long cluster,
        TenantLineage lineage,
        long seed,
        @Nullable SnapshotManifest snapshot) {
    public static Base of(SnapshotManifest snapshot) {
        return new Base(snapshot.id().cluster(), snapshot.lineage(), snapshot.seed(), snapshot);
    }

    /** A restored tenant was not born empty, and a register of the first cluster level has no seeds. */
    static Optional<Base> atBirthOf(Registers.Source source) {
        return Optional.ofNullable(source.seed())
                .filter(_ -> source.lineage().ancestors().isEmpty())
                .map(seed -> new Base(source.cluster(), source.lineage(), seed, null));
    }

    public long position() {
        return snapshot == null ? 0 : snapshot.position();
    }

    public long digest() {
        return snapshot == null ? 0 : snapshot.head().digest();
    }

    /** Whether its history lacks a position that lies before it. */
    public boolean hasLeaptOver(long position) {
        return snapshot != null
                && HomeReplica.hasLeaptOver(new ByteReader(snapshot.head().continuity()), position);
    }

    long identifiers() {
        return snapshot == null ? 0 : snapshot.head().identifiers();
    }

    long era() {
        return snapshot == null ? 0 : snapshot.head().era();
    }

    public TenantFolder folder() {
        return new TenantFolder(cluster, lineage.id());
    }

    public ArchivedLog.Start start() {
        return snapshot == null ? ArchivedLog.Start.atBirth(lineage.id()) : ArchivedLog.Start.of(snapshot);
    }
}

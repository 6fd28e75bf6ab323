package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Eras;
import io.idgraph.cluster.state.Leap;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;

/** Notes the tenants' leaps among the archive's claims, since a restore from another folder never reads this one's log. */
final class EraKeeper {
    private final Archive archive;
    private long noted;

    EraKeeper(Archive archive) {
        this.archive = archive;
    }

    /** A claim stands for the {@link Eras#MARGIN} eras from its own on. What fails waits for the next survey. */
    void update(long highestPosition) {
        long claim = Leap.eraOf(highestPosition) / Eras.MARGIN * Eras.MARGIN;
        if (claim > noted) {
            Futures.onSuccess(
                    archive.create(ArchivePaths.era(claim), new ByteWriter()), _ -> noted = Math.max(noted, claim));
        }
    }
}

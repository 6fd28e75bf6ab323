package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Eras;
import io.idgraph.cluster.state.CounterJump;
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
        long claim = CounterJump.eraOf(highestPosition) / Eras.MARGIN * Eras.MARGIN;
        if (claim > noted) {
            Futures.onSuccess(
                    archive.create(ArchivePaths.era(claim), new ByteWriter()), _ -> noted = Math.max(noted, claim));
        }
    }
}

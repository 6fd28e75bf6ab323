package io.idgraph.control.catalog;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.Rollback;
import io.idgraph.control.api.TenantEntry;
import java.util.List;
import java.util.Objects;

/** What a loss and its census change in the catalog's lists of shards and tenants. */
record LossChanges(Catalog catalog) {
    static final String LOST_PREFIX = "lost-";

    /** Of several heirs that began from one generation, the first wins. */
    void accept(Change.LossAccepted loss) {
        if (catalog.generationOf(loss.shard()) == loss.generationBefore() && !catalog.hasGivenUp(loss.shard())) {
            ShardEntry listed = Objects.requireNonNullElse(
                    catalog.group(loss.shard()),
                    new ShardEntry(loss.shard(), List.of(), true, loss.voters(), loss.voters(), 0, 0));
            catalog.put(listed.with(
                    new Change.ReplicasSeen(loss.shard(), loss.voters(), loss.generation(), catalog.version())));
            catalog.losses().accept(loss);
        }
    }

    /** By marking directories, the operator has chosen a history. */
    void restoredByMark(Change.ClusterRestored restore) {
        restored(restore);
        HistoryHolds holds = catalog.losses().holds();
        holds.forgetForks(holds.forkedNodes());
    }

    private void restored(Change.ClusterRestored restore) {
        catalog.losses().restored(restore, catalog.backup, catalog.level());
        catalog.backup = catalog.backup.readOnly();
        noteColdEra(catalog.lossSeconds());
    }

    void rolledBack(Rollback rollback) {
        if (catalog.backup.cluster() == rollback.folder()) {
            catalog.backup = rollback.lastWritten();
            restored(new Change.ClusterRestored(false, List.of()));
            rollback.positionsKept().forEach((id, kept) -> {
                TenantRecord tenant = catalog.tenant(id);
                if (tenant != null && !tenant.entry().isStandIn()) {
                    catalog.losses().noteKept(id, kept);
                }
            });
        }
    }

    void setArchive(BackupSetting before, BackupSetting setting, boolean needsCensus) {
        if (catalog.backup.equals(before)) {
            catalog.backup = setting;
            if (setting.writes()) {
                catalog.losses().beginArchiving(needsCensus);
            }
            if (setting.cluster() != before.cluster()) {
                catalog.losses().holds().setAwaitsComparison(false);
            }
        }
    }

    void turnArchiveOff(BackupSetting before, BackupSetting setting) {
        if (catalog.backup.equals(before)) {
            catalog.backup = setting;
            catalog.losses().forgoArchive();
            catalog.losses().holds().setAwaitsComparison(false);
        }
    }

    void endCensus(CensusResult result) {
        if (catalog.losses().endCensus(result)) {
            result.givenUp().forEach(new StandInChanges(catalog)::giveUp);
            result.findings().forEach(this::list);
            catalog.losses().release();
            catalog.goOnIn(result.era());
            noteColdEra(result.era());
        }
    }

    void listAsLost(TenantRecord tenant) {
        TenantEntry old = tenant.entry();
        String name = LOST_PREFIX + old.id();
        while (catalog.tenant(name) != null) {
            name += "-0";
        }
        catalog.replaced().remove(old.id());
        long history = catalog.level() >= Levels.SECOND ? catalog.version() : 0;
        catalog.put(new TenantRecord(old.listedAsLost(name, history), tenant.partitions(), tenant.homeMoves()));
    }

    private void noteColdEra(int era) {
        if (era > 0 && catalog.level() >= Levels.SECOND) {
            catalog.losses().eras().addCold(era);
        }
    }

    private void list(CensusResult.Finding found) {
        TenantRecord listed = catalog.tenant(found.tenant());
        var unlisted = new TenantEntry(found.tenant(), "", found.seed(), found.home(), found.home(), found.slices());
        TenantRecord placed = Objects.requireNonNullElse(listed, new TenantRecord(unlisted, 1, 0))
                .withHome(found.home(), found.homeMoves())
                .withWish(found.nextHome(), found.slices())
                .wishingOnlyFor(shard -> catalog.group(shard) != null);
        if (listed == null || listed.entry().isStandIn()) {
            listAsLost(placed);
        } else {
            catalog.put(placed);
        }
    }
}

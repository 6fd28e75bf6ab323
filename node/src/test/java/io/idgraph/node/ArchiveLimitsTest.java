package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an archive shows only through records kept for the purpose, or not at all. See journal/archive-limits.md. */
class ArchiveLimitsTest {
    private final RestoreFixture source = new RestoreFixture();

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        source.archive();
        add(source, "shop", "ada");
    }

    @Test
    void aRestoreNoticesThatTheNewestObjectsAreMissing() {
        List<String> older = source.store().names();
        add(source, "shop", "bob");
        RestoreFixture target = source.elsewhere();
        target.store().names().stream().filter(name -> !older.contains(name)).forEach(target.store()::lose);

        assertThat(target.failureOf(ALL)).isNotNull();
    }

    @Test
    void aRestoreNoticesThatRemovalsAreFarAheadOfTheLog() {
        List<String> older = source.store().names();
        for (String person : List.of("bob", "cy", "di")) {
            add(source, "shop", person);
            ArchiveScenes.erase(source, "shop", person);
        }
        RestoreFixture target = source.elsewhere();
        ArchiveScenes.objects(target, "/log/").stream()
                .filter(name -> !older.contains(name))
                .forEach(target.store()::lose);

        assertThat(target.failureOf(ALL)).isNotNull();
    }

    @Test
    void aDrillThatBeganInProductionsLastSecondsIsNotTakenForItsHeir() {
        RestoreFixture drill = source.elsewhere();
        drill.restore(ALL);
        add(source, "shop", "bob");
        source.store().copyTo(drill.store());
        drill.archive();

        assertThat(drill.elsewhere().failureOf(ALL)).contains("--cluster");
    }

    @Test
    void norDoesItsDeletionEndProductionsTenantUnasked() {
        RestoreFixture drill = source.elsewhere();
        drill.restore(ALL);
        add(source, "shop", "bob");
        source.store().copyTo(drill.store());
        drill.archive();
        ArchiveScenes.delete(drill, "shop");

        RestoreFixture heir = drill.elsewhere();
        long folder = ArchiveScenes.backups(source, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
        assertThat(heir.failureOf(ALL)).contains("--cluster", "--yes");
        heir.restore(new RestoreRequest(
                RestoreFixture.URL, null, RestoreRequest.END, RestoreRequest.END, null, 0, folder, false, true));
        assertThat(ArchiveScenes.served(heir, "shop", "bob")).isNotEmpty();
    }

    @Test
    void anHeirWhoseSourceArchivedNothingMoreIsTakenUnasked() {
        long before = add(source, "shop", "bob");
        add(source, "shop", "mistake");
        RestoreFixture heir = source.elsewhere();
        heir.restore(ArchiveScenes.shopAt(before));
        heir.archive();

        assertThat(heir.elsewhere().failureOf(ALL)).isNull();
    }

    @Test
    void theLogBeforeATenantsFirstSnapshotCanBeRestored() {
        source.store().refuse(name -> name.contains("/tenants/"));
        source.tenant("young", 1);
        long early = add(source, "young", "ada");
        add(source, "young", "bob");
        source.store().refuse(_ -> false);
        source.snapshotAll();

        source.restore(RestoreRequest.ofOne(RestoreFixture.URL, "young", early, "copy", 0));
        assertThat(ArchiveScenes.served(source, "copy", "ada", "bob")).containsExactly("ada");
    }

    @Test
    void aCheckNoticesThatTheOldestSnapshotsAreMissing() {
        List<String> oldest = ArchiveScenes.objects(source, "/tenants/");
        source.snapshotAll();
        oldest.forEach(source.store()::lose);

        assertThat(ArchiveScenes.verify(source.elsewhere(), RestoreFixture.URL))
                .singleElement()
                .asString()
                .contains("the snapshot before");
    }

    @Test
    void aRestoreNoticesThatAShardsOldestObjectsAreMissing() {
        List<String> oldest = ArchiveScenes.objects(source, "/log/");
        int home = source.find("shop").home();
        source.cluster.moveHome(source.tenant("neighbour", 1), home, List.of(home));
        add(source, "neighbour", "bob");
        RestoreFixture target = source.elsewhere();
        oldest.forEach(target.store()::lose);

        assertThat(target.failureOf(RestoreFixture.one("shop", null, 0))).contains("lacks the object before");
    }

    @Test
    void archivingGoesOnWhenTheFoldersFirstObjectsAreCold() {
        List<String> old = source.store().names();
        source.store().freeze(name -> old.contains(name) && !name.matches(".*/(tenants|log)/.*"));
        add(source, "shop", "bob");
        source.archive();

        assertThat(ArchiveScenes.verify(source, null)).isEmpty();
    }

    @Test
    void aRunningClusterMendsTheLossOfItsNewestObjects() {
        List<String> older = source.store().names();
        add(source, "shop", "bob");
        source.store().names().stream().filter(name -> !older.contains(name)).forEach(source.store()::lose);

        assertThat(ArchiveScenes.verify(source, null)).isNotEmpty();
        ArchiveScenes.settle(source);

        RestoreFixture target = source.elsewhere();
        target.restore(ALL);
        assertThat(ArchiveScenes.served(target, "shop", "bob")).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "the archive looks as if it had failed with its cluster",
            withExceptions = AssertionError.class)
    void anAbandonedArchiveThatReturnsTooLateGivesNoKeys() {
        ArchiveScenes.createKey(source, "leaked");
        source.store().setUnreachable(true);
        ArchiveScenes.backups(source, service -> service.turnOff(true, TimeLimit.NONE));
        ArchiveScenes.revoke(source, "leaked");

        assertThat(source.elsewhere().failureOf(ALL)).contains("--keep-keys");
    }
}

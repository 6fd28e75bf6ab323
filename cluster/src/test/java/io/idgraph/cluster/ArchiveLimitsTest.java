package io.idgraph.cluster;

import static io.idgraph.cluster.ArchiveScenes.ALL;
import static io.idgraph.cluster.ArchiveScenes.add;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.rpc.TimeLimit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What no reader of an archive can know. journal/archive-limits.md has the reasons. */
class ArchiveLimitsTest {
    private final RestoreFixture source = new RestoreFixture();

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        source.archive();
        add(source, "shop", "ada");
    }

    @Test
    @ExpectedToFail(
            value = "the archive looks as if the cluster had died earlier",
            withExceptions = AssertionError.class)
    void aRestoreNoticesThatTheNewestObjectsAreMissing() {
        List<String> older = source.store().names();
        add(source, "shop", "bob");
        RestoreFixture target = source.elsewhere();
        target.store().names().stream().filter(name -> !older.contains(name)).forEach(target.store()::lose);

        assertThat(target.failureOf(ALL)).isNotNull();
    }

    @Test
    @ExpectedToFail(
            value = "a restore compares the end of the log with snapshots only",
            withExceptions = AssertionError.class)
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
    @ExpectedToFail(
            value = "the archive looks as if the drill had replaced production",
            withExceptions = AssertionError.class)
    void aDrillThatBeganInProductionsLastSecondsIsNotTakenForItsHeir() {
        RestoreFixture drill = source.elsewhere();
        drill.restore(ALL);
        add(source, "shop", "bob");
        source.store().copyTo(drill.store());
        drill.archive();

        assertThat(drill.elsewhere().failureOf(ALL)).contains("--cluster");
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

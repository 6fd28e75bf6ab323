package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.backups;
import static io.idgraph.node.ArchiveScenes.createKey;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.revoke;
import static io.idgraph.node.ArchiveScenes.settle;
import static io.idgraph.node.ArchiveScenes.withYes;
import static io.idgraph.node.ArchiveScenes.works;
import static io.idgraph.node.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that is revoked after its cluster has left an archive does not come back from there unasked. */
class LeftArchiveTest {
    private final RestoreFixture source = new RestoreFixture();

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        source.archive();
        createKey(source, "leaked");
    }

    @Test
    void anArchiveThatCannotBeToldIsNotLeftUnasked() {
        source.store().setMounted(false);

        assertThatThrownBy(() -> backups(source, service -> service.turnOff(TimeLimit.NONE)))
                .hasMessageContaining("--abandon");
        assertThatThrownBy(() -> moveArchive(source)).hasMessageContaining("--abandon");

        source.store().setMounted(true);
        revoke(source, "leaked");
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isFalse();
    }

    @Test
    void oneThatIsAbandonedIsMarkedOnceItIsBack() {
        source.store().setUnreachable(true);
        backups(source, service -> service.turnOff(true, TimeLimit.NONE));
        revoke(source, "leaked");
        source.store().setUnreachable(false);
        settle(source);

        assertThat(source.elsewhere().failureOf(ALL)).contains("--keep-keys");
    }

    @Test
    void soItIsAfterEveryNodeHasRestarted() {
        source.store().setUnreachable(true);
        backups(source, service -> service.turnOff(true, TimeLimit.NONE));
        revoke(source, "leaked");
        source.cluster.nodeMachines().forEach(Machine::kill);
        source.cluster.startStopped();
        source.store().setUnreachable(false);
        settle(source);

        assertThat(source.elsewhere().failureOf(ALL)).contains("--keep-keys");
    }

    @Test
    void anHeirThatBacksUpElsewhereLeavesItToo() {
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        moveArchive(heir);
        revoke(heir, "leaked");

        assertThat(heir.elsewhere().failureOf(ALL)).contains("--keep-keys");
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isFalse();
    }

    @Test
    void soDoesOneThatHadItsOwnArchiveFirst() {
        RestoreFixture heir = source.elsewhere();
        moveArchive(heir);
        heir.restore(ALL);
        revoke(heir, "leaked");

        assertThat(heir.elsewhere().failureOf(ALL)).contains("--keep-keys");
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anHeirWithoutKeysLeavesItToo(boolean hadArchive) {
        var keyless = new RestoreFixture();
        keyless.tenant("shop", 1);
        keyless.archive();
        RestoreFixture heir = keyless.elsewhere();
        if (hadArchive) {
            moveArchive(heir);
        }
        heir.restore(ALL);
        moveArchive(heir);

        RestoreFixture next = heir.elsewhere();
        assertThat(next.failureOf(withYes(ALL))).contains("went on without", "--accept-lost-erasures");
        next.restore(ALL.acceptingLostErasures());
    }

    @Test
    void anHeirWithoutAnArchiveRestoresOneTenantAfterAnother() {
        assertThat(failureOfSecondRestore(false)).isNull();
    }

    @Test
    void alsoIfItHasRestoredFromAnotherUrl() {
        assertThat(failureOfSecondRestore(true)).isNull();
    }

    @Test
    void anHeirLeavesItBeforeAnyTenantOpensAndMayRunItsRestoreAgain() {
        source.cluster.write("n0", source.tenant("large", 3), RestoreFixture.history(0, 2_000));
        settle(source);
        RestoreFixture heir = source.elsewhere();
        moveArchive(heir);

        heir.begin("n2", ALL);
        while (!heir.exists("shop")) {
            heir.cluster.world.runFor(5);
        }
        heir.cluster.world.machine("n2").kill();
        heir.cluster.startStopped();

        assertThat(heir.exists("large")).isFalse();
        assertThat(heir.elsewhere().failureOf(ALL)).contains("--keep-keys");
        assertThat(heir.failureOf(ALL)).isNull();
        assertThat(heir.exists("large")).isTrue();
    }

    @Test
    void copiesAndEarlierPositionsLackLaterErasuresOnlyOnRequest() {
        long position = ArchiveScenes.add(source, "shop", "ada");
        backups(source, service -> service.turnOff(TimeLimit.NONE));
        ArchiveScenes.erase(source, "shop", "ada");
        RestoreRequest copy = RestoreFixture.one("shop", "copy", 0);

        RestoreFixture other = source.elsewhere();
        assertThat(other.failureOf(withYes(copy))).contains("--accept-lost-erasures");
        assertThat(other.failureOf(ArchiveScenes.shopAt(position))).contains("--accept-lost-erasures");
        other.restore(copy.acceptingLostErasures());

        source.restore(copy);
        assertThat(ArchiveScenes.served(source, "copy", "ada")).isEmpty();
    }

    @Test
    void aCopyUnderAnotherNameIsNoHeir() {
        RestoreFixture other = source.elsewhere();
        moveArchive(other);
        other.restore(RestoreFixture.one("shop", "copy", 0));

        assertThat(other.elsewhere().failureOf(ALL)).isNull();
    }

    @Test
    void theMarkOfARefusedCommandIsTakenBack() {
        leaveStrayMark();
        settle(source);
        settle(source);

        assertThat(source.elsewhere().failureOf(ALL)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aCommandThatIsRepeatedAsItsMarkIsTakenBackStillLeavesOne(int stepsBefore) {
        var twin = new LeftArchiveTest();
        twin.archive();
        twin.leaveStrayMark();
        assertThat(twin.source.cluster.world.runUntil(
                        () -> objects(twin.source, "/closed").isEmpty(), 30_000))
                .isTrue();

        leaveStrayMark();
        source.cluster.world.runFor(
                twin.source.cluster.world.millis() - source.cluster.world.millis() - 25L * stepsBefore);
        backups(source, service -> service.turnOff(TimeLimit.NONE));
        settle(source);

        assertThat(objects(source, "/closed")).hasSize(1);
    }

    @Test
    void aDrillThatDoesSoLeavesNoTraceWhileProductionRuns() {
        RestoreFixture drill = source.elsewhere();
        drill.restore(ALL);
        moveArchive(drill);
        drill.store().copyTo(source.store());
        settle(source);

        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        assertThat(works(heir, "leaked")).isTrue();
    }

    @Test
    void aLaterFolderThatWasLeftCastsDoubtOnAnEarlierOnesKeys() {
        long folder = backups(source, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        heir.archive();
        moveArchive(heir);
        revoke(heir, "leaked");

        assertThat(heir.elsewhere().failureOf(new RestoreRequest(URL, null, END, END, null, 0, folder, false, false)))
                .contains("--keep-keys");
    }

    /** As when the store takes the mark only after the command has given up on it. */
    private void leaveStrayMark() {
        long folder = backups(source, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
        var late = new Archives(source.cluster.world.addMachine("late").start(), () -> BackupSetting.NONE);
        source.cluster.world.await(late.open(URL).put(ArchivePaths.closed(folder), new ByteWriter()), 10_000);
    }

    private static String failureOfSecondRestore(boolean readsAnotherFirst) {
        var keyless = new RestoreFixture();
        keyless.tenant("shop", 1);
        keyless.tenant("blog", 1);
        keyless.archive();
        RestoreFixture heir = keyless.elsewhere();
        if (readsAnotherFirst) {
            keyless.store().copyTo(heir.cluster.world.store("/another"));
            heir.restore(RestoreRequest.ofOne("/another", "shop", END, "copy", 0));
        }
        heir.restore(RestoreFixture.one("shop", null, 0));
        return heir.failureOf(RestoreFixture.one("blog", null, 0));
    }

    private static void moveArchive(RestoreFixture at) {
        backups(at, service -> service.set("/other", OptionalLong.empty(), TimeLimit.NONE));
    }
}

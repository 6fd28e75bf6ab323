package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.backups;
import static io.idgraph.node.ArchiveScenes.erase;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.withYes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive loses the newest objects of its log, which have an erasure, and perhaps those of its removals too. */
class LostEndOfRemovalsTest {
    private static final long ARCHIVING_MILLIS = 20_000;

    private final RestoreFixture source = new RestoreFixture();
    private final LossFixture disks = new LossFixture(source.cluster) {};
    private long early;
    private List<String> older;
    private List<Drive.Image> copies;

    @BeforeEach
    void archiveTwoErasures() {
        source.tenant("shop", 1);
        early = add(source, "shop", "ada", "bob", "eve");
        source.archive();
        erase(source, "shop", "ada");
        source.cluster.world.runFor(ARCHIVING_MILLIS);
        older = source.store().names();
        copies = disks.backUp();
        erase(source, "shop", "bob");
        source.cluster.world.runFor(ARCHIVING_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void yesAloneRestoresNobodyWhoWasErased(boolean goesBack) {
        RestoreFixture target = source.elsewhere();
        loseNewest(target, "/log/");
        loseNewest(target, "/removals/");
        RestoreRequest request = goesBack ? shopAt(early) : ALL;

        assertThat(target.failureOf(withYes(request))).contains("removals", "--accept-lost-erasures");

        assertThat(target.run(request.acceptingLostErasures())
                        .results()
                        .getFirst()
                        .losses())
                .anyMatch(loss -> loss.contains("removals"));
        assertThat(served(target, "shop", "ada", "bob", "eve")).containsExactly("bob", "eve");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norWhenTheLogIsWholeButHasYetToGetTheErasure(boolean goesBack) {
        older = source.store().names();
        source.store().refuse(name -> name.contains("/log/"));
        erase(source, "shop", "eve");
        RestoreFixture target = source.elsewhere();
        loseNewest(target, "/removals/");

        assertThat(target.failureOf(withYes(goesBack ? shopAt(early) : ALL)))
                .contains("removals", "--accept-lost-erasures");
    }

    /** The archive then equals that of a cluster which was lost before the erasure. */
    @Test
    void ifTheExtentHasYetToGetItTooTheRestoreAsksForItAgain() {
        long sentAt = source.cluster.world.machine("n0").wallMillis();
        older = source.store().names();
        source.store().refuse(name -> name.contains("/log/") || name.contains("/extents/"));
        erase(source, "shop", "eve");
        RestoreFixture target = source.elsewhere();
        loseNewest(target, "/removals/");

        assertThat(target.run(ALL).results().getFirst().resendErasuresFromMillis())
                .isBetween(sentAt - 180_000, sentAt);
    }

    @Test
    void norWhenOlderExtentsCouldNotBeDeleted() {
        source.store().setRefusesDeletes(true);
        source.store().refuse(name -> name.contains("/log/"));
        for (int i = 0; i < 6; i++) {
            older = source.store().names();
            erase(source, "shop", "person" + i);
            RestoreFixture target = source.elsewhere();
            loseNewest(target, "/removals/");

            assertThat(target.failureOf(withYes(ALL))).contains("lacks its removals", "--accept-lost-erasures");
        }
    }

    @Test
    void norWhenTheExtentIsLostWithThem() {
        RestoreFixture target = source.elsewhere();
        List.of("/log/", "/removals/", "/extents/").forEach(folder -> loseNewest(target, folder));

        assertThat(target.failureOf(withYes(ALL))).contains("no extent", "--accept-lost-erasures");
    }

    @Test
    void norFromAFolderOfTheSecondLevel() {
        var old = new RestoreFixture(ColdRestoreFixture.clusterOf(() -> ColdRestoreFixture.BEFORE_FINALIZE));
        old.tenant("shop", 1);
        add(old, "shop", "bob");
        old.archive();
        old.cluster.world.runFor(ARCHIVING_MILLIS);
        older = old.store().names();
        erase(old, "shop", "bob");
        RestoreFixture target = old.elsewhere();
        loseNewest(target, "/log/");
        loseNewest(target, "/removals/");

        assertThat(target.failureOf(withYes(ALL))).contains("--accept-lost-erasures");
    }

    @Test
    void norWhenALaterFolderHasNoSnapshotYet() {
        source.store().refuse(name -> name.contains("/tenants/"));
        backups(source, service -> service.turnOff(TimeLimit.NONE));
        backups(source, service -> service.set(RestoreFixture.URL, OptionalLong.empty(), TimeLimit.NONE));
        source.cluster.world.runFor(ARCHIVING_MILLIS);
        older = source.store().names();
        erase(source, "shop", "eve");
        RestoreFixture target = source.elsewhere();
        loseNewest(target, "/removals/");

        assertThat(target.failureOf(withYes(ALL))).contains("lacks its removals", "--accept-lost-erasures");
    }

    @Test
    void norRecoversThem() {
        source.cluster.nodeMachines().forEach(Machine::kill);
        loseNewest(source, "/log/");
        loseNewest(source, "/removals/");
        disks.restore(copies);
        disks.awaitCensus();

        assertThatThrownBy(() -> source.cluster.recover(source.find("shop"), RecoveryRequest.WITH_LOSS))
                .hasMessageContainingAll("removals", "--accept-lost-erasures");
    }

    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/removals/"})
    void itSufficesIfOneOfTheTwoIsLeft(String lost) {
        RestoreFixture target = source.elsewhere();
        loseNewest(target, lost);

        target.restore(withYes(shopAt(early)));

        assertThat(served(target, "shop", "ada", "bob", "eve")).containsExactly("eve");
    }

    private void loseNewest(RestoreFixture at, String folder) {
        objects(at, folder).stream().filter(name -> !older.contains(name)).forEach(at.store()::lose);
    }
}

package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.RestoreFixture.URL;
import static io.idgraph.node.RestoreFixture.history;
import static io.idgraph.node.RestoreFixture.one;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What others do to an archive, or its cluster does after leaving it, must not change what a restore gives. */
class SharedArchiveTest {
    private static final long SETTLE_MILLIS = 15_000;

    private final RestoreFixture production = new RestoreFixture();
    private final TenantEntry shop = production.tenant("shop", 1);

    @BeforeEach
    void archive() {
        createKey(production, "shop", "app");
        createKey(production, "shop", "leaked");
        createKey(production, KeyEntry.EVERY_TENANT, "everywhere");
        production.archive();
        production.cluster.write("n0", shop, history(0, 50));
        production.cluster.world.runFor(SETTLE_MILLIS);
    }

    @Test
    void aDrillsRevocationsStayInTheDrill() {
        RestoreFixture drill = production.elsewhere();
        drill.restore(RestoreRequest.ofAll(URL));
        revoke(drill, "app");
        shareArchiveWith(drill);
        revoke(production, "leaked");
        production.cluster.world.runFor(SETTLE_MILLIS);

        production.restore(copyOf(folderOf(production), "own"));
        production.restore(copyOf(folderOf(drill), "theirs"));
        assertThat(workingKeys(production)).containsExactly("app", "everywhere");

        RestoreFixture heir = production.elsewhere();
        heir.run(allOf(folderOf(production), false));
        assertThat(workingKeys(heir)).containsExactly("app", "everywhere");

        heir.archive();
        RestoreFixture next = heir.elsewhere();
        next.run(RestoreRequest.ofAll(URL));
        assertThat(workingKeys(next)).containsExactly("app", "everywhere");
    }

    @Test
    void theyDoSoWhenProductionsFirstFolderIsDeleted() {
        String first = ArchivePaths.number(folderOf(production));
        RestoreFixture drill = production.elsewhere();
        drill.restore(RestoreRequest.ofAll(URL));
        revoke(drill, "app");
        shareArchiveWith(drill);
        ArchiveScenes.backups(production, service -> service.turnOff(TimeLimit.NONE));
        production.archive();
        production.cluster.world.runFor(SETTLE_MILLIS);
        ArchiveScenes.objects(production, first + "/").forEach(production.store()::lose);

        RestoreFixture heir = production.elsewhere();
        heir.restore(RestoreRequest.ofAll(URL));
        assertThat(workingKeys(heir)).contains("app");
    }

    @Test
    void aRevocationByAnHeirHoldsWhenItsSourceIsRestoredAgain() {
        RestoreFixture heir = production.elsewhere();
        heir.restore(RestoreRequest.ofAll(URL));
        revoke(heir, "leaked");
        heir.archive();

        RestoreFixture sibling = heir.elsewhere();
        sibling.restore(allOf(folderOf(production), false));
        assertThat(workingKeys(sibling)).containsExactly("app", "everywhere");
    }

    @Test
    void aDrillsKeysForEveryTenantNeverOpenProductionsTenants() {
        RestoreFixture drill = production.elsewhere();
        drill.restore(one("shop", "copy", 0));
        createKey(drill, KeyEntry.EVERY_TENANT, "drill");
        shareArchiveWith(drill);

        RestoreFixture heir = production.elsewhere();
        assertThat(heir.failureOf(RestoreRequest.ofAll(URL))).contains("choose with --cluster");
        heir.restore(allOf(folderOf(production), false));
        assertThat(workingKeys(heir)).containsExactly("app", "leaked", "everywhere");
    }

    @Test
    void aLoneSnapshotCannotHideAnotherClustersArchive() {
        RestoreFixture drill = production.elsewhere();
        TenantEntry copy = drill.restore(RestoreRequest.ofAll(URL));
        drill.cluster.write("n0", copy, history(50, 60));

        assertThat(drill.cluster
                        .world
                        .await(drill.beginLoneSnapshot("n0", copy), 60_000)
                        .failures())
                .singleElement()
                .asString()
                .contains("is a cluster's archive");

        RestoreFixture heir = drill.elsewhere();
        assertThat(heir.export(heir.restore(RestoreRequest.ofAll(URL)))).isEqualTo(production.export(shop));
    }

    @Test
    void anArchiveThatWasLeftGivesKeysOnlyOnRequest() {
        production.cluster.world.await(production.cluster.node("n0").backups().turnOff(TimeLimit.NONE), 10_000);
        revoke(production, "leaked");

        RestoreFixture heir = production.elsewhere();
        assertThat(heir.failureOf(RestoreRequest.ofAll(URL))).contains("--keep-keys");
        assertThat(heir.failureOf(one("shop", null, 0))).contains("--keep-keys");
        assertThat(heir.failureOf(one("shop", "copy", 0))).contains("--accept-lost-erasures");
        heir.restore(one("shop", "copy", 0).acceptingLostErasures());
        assertThat(workingKeys(heir)).isEmpty();

        assertThat(heir.failureOf(allOf(0, true))).contains("--accept-lost-erasures");
        heir.restore(allOf(0, true).acceptingLostErasures());
        assertThat(workingKeys(heir)).contains("app", "everywhere");
    }

    /** The drill runs {@code backup set} on production's URL, and production notices. */
    private void shareArchiveWith(RestoreFixture drill) {
        drill.archive();
        drill.store().copyTo(production.store());
        production.cluster.world.runFor(SETTLE_MILLIS);
    }

    private static RestoreRequest allOf(long cluster, boolean keepsKeys) {
        return new RestoreRequest(URL, null, END, END, null, 0, cluster, keepsKeys, false);
    }

    private static RestoreRequest copyOf(long cluster, String as) {
        return new RestoreRequest(URL, "shop", END, END, as, 0, cluster, false, false);
    }

    private static long folderOf(RestoreFixture fixture) {
        return fixture.cluster
                .world
                .await(fixture.cluster.node("n0").backups().status(TimeLimit.NONE), 10_000)
                .setting()
                .cluster();
    }

    private static void createKey(RestoreFixture fixture, String tenant, String key) {
        fixture.cluster.world.await(
                fixture.cluster.administration("n0").createKey(tenant, KeyHash.of(key), KeyScope.READ, ""), 10_000);
    }

    private static void revoke(RestoreFixture fixture, String key) {
        fixture.cluster.world.await(
                fixture.cluster
                        .administration("n0")
                        .revokeKey("shop", KeyHash.of(key).id()),
                10_000);
    }

    private static List<String> workingKeys(RestoreFixture fixture) {
        fixture.cluster.world.runFor(2_000);
        return Stream.of("app", "leaked", "everywhere", "drill")
                .filter(key -> fixture.cluster.administration("n1").cachedKey(KeyHash.of(key)) != null)
                .toList();
    }
}

package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.backups;
import static io.idgraph.node.ArchiveScenes.createKey;
import static io.idgraph.node.ArchiveScenes.delete;
import static io.idgraph.node.ArchiveScenes.erase;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.revoke;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.withYes;
import static io.idgraph.node.ArchiveScenes.works;
import static io.idgraph.node.RestoreFixture.one;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One archive outlives several clusters, or several turns of one, and each has a folder there. */
class SuccessiveFoldersTest {
    private final RestoreFixture first = new RestoreFixture();
    private long early;

    @BeforeEach
    void archive() {
        first.tenant("shop", 1);
        early = add(first, "shop", "ada");
        first.archive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/tenants/", "/(tenants|registers)/"})
    void anEarlierFolderStandsInForALaterOneOnlyOnRequest(String lacking) {
        RestoreFixture second = heirOf(first, ALL);
        add(second, "shop", "bob");
        RestoreFixture third = second.elsewhere();
        third.store().names().stream()
                .filter(name -> name.matches("00000002.{8}" + lacking + ".*"))
                .forEach(third.store()::lose);

        assertThat(third.failureOf(ALL)).contains("later folder", "--yes");
        third.restore(withYes(ALL));
        assertThat(served(third, "shop", "ada", "bob")).containsExactly("ada");
    }

    @Test
    void aFolderThatItsClusterLeftIsNotTakenForThePresentEvenWithoutKeys() {
        backups(first, service -> service.turnOff(TimeLimit.NONE));
        add(first, "shop", "bob");

        RestoreFixture second = first.elsewhere();
        assertThat(second.failureOf(withYes(ALL))).contains("went on without", "--accept-lost-erasures");
        second.restore(ALL.acceptingLostErasures());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theKeysForEveryTenantComeThoughAllTenantsAreThere(boolean backsUpBetween) {
        createKey(first, "platform");
        RestoreFixture second = first.elsewhere();
        second.restore(shopAt(END));
        if (backsUpBetween) {
            second.archive();
        }
        assertThat(works(second, "platform")).isFalse();

        second.restore(ALL);
        assertThat(works(second, "platform")).isTrue();

        revoke(second, "platform");
        second.restore(ALL);
        assertThat(works(second, "platform")).isFalse();
    }

    @Test
    void aDeletionEndsTheTenantInASiblingsFolderToo() {
        RestoreFixture third = heirOf(heirOf(first, ALL), shopAt(early));
        delete(third, "shop");

        assertThat(third.elsewhere().failureOf(shopAt(END))).contains("has been deleted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedTrialDoesNotEndAnotherCopyOfItsName(boolean isArchived) {
        first.restore(one("shop", "before", 0));
        first.snapshotAll();
        add(first, "before", "cy");
        RestoreFixture second = first.elsewhere();
        second.restore(one("shop", "before", 0));
        if (isArchived) {
            second.archive();
        }
        delete(second, "before");

        RestoreFixture target = isArchived ? second.elsewhere() : second;
        target.restore(one("before", null, 0));
        assertThat(served(target, "before", "ada", "cy")).containsExactly("ada", "cy");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoItsErasuresCountForThatCopy(boolean isArchived) {
        first.restore(one("shop", "before", 0));
        first.snapshotAll();
        RestoreFixture second = first.elsewhere();
        second.restore(one("shop", "before", 0));
        if (isArchived) {
            second.archive();
        }
        erase(second, "before", "ada");

        long folder = ArchiveScenes.backups(first, service -> service.status(TimeLimit.NONE))
                .setting()
                .cluster();
        RestoreFixture target = isArchived ? second.elsewhere() : second;
        target.restore(new RestoreRequest(
                RestoreFixture.URL,
                "before",
                RestoreRequest.END,
                RestoreRequest.END,
                "rescue",
                0,
                folder,
                false,
                false));
        assertThat(served(target, "rescue", "ada")).containsExactly("ada");
    }

    @Test
    void consentToALossIsNoneToAnOutageThatHidesTheLastErasures() {
        first.store().refuse(name -> name.contains("/removals/"));
        erase(first, "shop", "ada");
        RestoreFixture second = first.elsewhere();

        String restore = second.begin("n2", ArchiveScenes.withYes(ArchiveScenes.shopAt(early)));
        second.cluster.world.runUntil(() -> !second.tenantsInMemory().isEmpty(), 10_000);
        second.store().setUnreachable(true);
        Set<Integer> firstBuild = second.tenantsInMemory();
        second.cluster.world.runUntil(
                () -> {
                    second.cluster.call("n0", service -> service.restoreProgress(restore, 0));
                    return !second.tenantsInMemory().equals(firstBuild);
                },
                300_000);
        second.store().setUnreachable(false);

        assertThat(second.await("n0", restore).results().getFirst().error()).contains("unreachable");
        second.restore(ArchiveScenes.withYes(ArchiveScenes.shopAt(early)));
        assertThat(served(second, "shop", "ada")).isEmpty();
    }

    @Test
    void aTenantThatWasRestoredEarlierDoesNotSpeakForItsSourcesLastErasures() {
        RestoreFixture second = first.elsewhere();
        second.restore(ALL);
        first.store().refuse(name -> name.contains("/removals/"));
        erase(first, "shop", "ada");
        first.store().copyTo(second.store());

        second.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", early, "copy", 0));
        assertThat(served(second, "copy", "ada")).isEmpty();
    }

    @Test
    void aRestoreThatIsRunAgainBringsNoDeletedTenantBack() {
        RestoreFixture second = first.elsewhere();
        second.restore(ALL);
        delete(second, "shop");

        assertThat(second.failureOf(ALL)).contains("has been deleted");
        assertThat(second.exists("shop")).isFalse();
    }

    @Test
    void aCopyThatTookTheNameOfItsDeletedSourceLivesOn() {
        first.restore(one("shop", "before", 0));
        first.snapshotAll();
        delete(first, "shop");
        first.restore(one("before", "shop", 0));
        first.snapshotAll();
        delete(first, "before");
        add(first, "shop", "bob");
        first.restore(one("shop", "check", 0));
        delete(first, "check");

        RestoreFixture last = heirOf(heirOf(heirOf(first, shopAt(END)), ALL), ALL);
        assertThat(served(last, "shop", "ada", "bob")).containsExactly("ada", "bob");
    }

    @Test
    void anIdleTenantComesFromASoundSnapshotAtTheSamePosition() {
        List<String> sound = first.store().names();
        first.snapshotAll();
        for (String object : objects(first, "/tenants/")) {
            if (!sound.contains(object)) {
                RestoreFixture second = first.elsewhere();
                second.store().damage(object);
                second.restore(ALL);
                assertThat(served(second, "shop", "ada")).containsExactly("ada");
            }
        }
    }

    private static RestoreFixture heirOf(RestoreFixture lost, RestoreRequest request) {
        RestoreFixture heir = lost.elsewhere();
        // Otherwise heirs would draw the same random numbers.
        lost.store().names().forEach(_ -> heir.cluster.world.runFor(100));
        heir.restore(request);
        heir.archive();
        return heir;
    }
}

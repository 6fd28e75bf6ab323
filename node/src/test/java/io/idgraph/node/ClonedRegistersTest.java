package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unmarked clones run on other machines, and write to the folder of their originals. */
class ClonedRegistersTest extends ClonesFixture {
    private static final KeyHash KEY = KeyHash.of("a key");

    ClonedRegistersTest() {
        super(Levels.OF_THIS_RELEASE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void aRestoreStopsForAChoiceAndThenHasALaterTenant(int elections) {
        runClones(() -> clones.put("trial", 1));
        elect(elections);
        write(archive.tenant("later", 1), "login:later");
        cluster.world.runFor(30_000);
        RestoreFixture heir = archive.elsewhere();

        String refusal = heir.failureOf(RestoreRequest.ofAll(ARCHIVE));
        assertThat(refusal).contains("[trial]", "[later]", "--cluster");
        assertThat(heir.run(choosing(refusal, "tenants \\[later")).error()).isNull();

        assertThat(List.of("shop", "later", "trial").stream().filter(heir::exists))
                .containsExactly("shop", "later");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void theRevocationsOfBothCountAndNeedNoChoice(int elections) {
        KeyHash other = KeyHash.of("another key");
        List.of(KEY, other)
                .forEach(key -> cluster.call(
                        "n0", _ -> cluster.administration("n0").createKey("shop", key, KeyScope.READ, "")));
        runClones(() -> clones.call("n0", _ -> clones.administration("n0").revokeKey("shop", other.id())));
        elect(elections);
        cluster.call("n0", _ -> cluster.administration("n0").revokeKey("shop", KEY.id()));
        cluster.world.runFor(30_000);
        RestoreFixture heir = archive.elsewhere();

        heir.restore(RestoreRequest.ofAll(ARCHIVE));

        assertThat(List.of(KEY, other))
                .allSatisfy(key -> assertThat(heir.cluster.failureOf(
                                "n0", _ -> heir.cluster.administration("n0").key(key)))
                        .isEqualTo(Failure.NOT_FOUND));
    }

    @Test
    void theOriginalsNameTheRemedyWhichAlsoOutlivesADeletionByTheClones() {
        runClones(() -> clones.call("n0", service -> service.deleteTenant("shop")));
        cluster.world.runFor(30_000);
        assertThat(problems()).contains("archive_forked", "backup off");

        turnArchiveOff();
        archive.archive();

        assertThat(problems()).doesNotContain("archive_forked");
        assertThat(archive.elsewhere().restore(RestoreRequest.ofAll(ARCHIVE)).name())
                .isEqualTo("shop");
    }

    @Test
    void aColdRestoreOnlySetsAsideWhatOneHistoryHasDeleted() {
        runClones(() -> {});
        cluster.call("n0", service -> service.deleteTenant("shop"));
        cluster.world.runFor(30_000);

        restoreBackup();

        assertThat(census().verdicts().get("shop").cause()).contains("two histories");
        recover("shop", RecoveryRequest.WITH_LOSS.acceptingLostErasures());
        assertThat(has("shop", "login:ada")).isTrue();
    }

    @Test
    @ExpectedToFail(value = "their register looks like the proof of a rollback", withExceptions = AssertionError.class)
    void theOriginalsGoOnArchivingAfterAPowerLoss() {
        runClones(() -> clones.put("trial", 1));
        cluster.world.runFor(30_000);

        rebootOn(backUp());
        cluster.world.runFor(30_000);

        assertThat(problems()).doesNotContain("no_backup");
    }

    @Test
    void theChoiceOfAHistoryHoldsForTheLogToo() {
        runClones(List.of("/registers/", "/log/"), () -> {
            clones.put("trial", 1);
            clones.write("n0", original, TestCluster.link(1, "login:trial"));
        });
        archive.tenant("later", 1);
        archiveLink("login:real");
        cluster.world.runFor(30_000);
        RestoreFixture heir = archive.elsewhere();

        var restored = heir.run(choosing(heir.failureOf(RestoreRequest.ofAll(ARCHIVE)), "tenants \\[later"));

        assertThat(restored.results()).allSatisfy(one -> assertThat(one.error()).isNull());
        assertThat(ArchiveScenes.served(heir, "shop", "trial", "real")).containsExactly("real");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void historiesThatDifferOnlyInEventsNeedAChoiceWhichGivesEachItsOwn(boolean clonesTakeSnapshot) {
        runClones(List.of("/registers/", "/log/", "/tenants/"), () -> {
            clones.write("n0", original, TestCluster.link(1, "login:trial"));
            if (clonesTakeSnapshot) {
                new RestoreFixture(clones).snapshotAll();
            }
        });
        cluster.world.runFor(30_000);
        archiveLink("login:real");

        String refusal = archive.elsewhere().failureOf(ArchiveScenes.withYes(ArchiveScenes.ALL));
        assertThat(refusal).contains("last archived by", "--cluster");
        List<List<String>> served = historiesIn(refusal, "")
                .map(history -> {
                    RestoreFixture heir = archive.elsewhere();
                    heir.restore(history);
                    return ArchiveScenes.served(heir, "shop", "ada", "trial", "real");
                })
                .toList();

        assertThat(served).containsExactlyInAnyOrder(List.of("ada", "trial"), List.of("ada", "real"));
    }

    @Test
    void theClonesRemovalsHideNoErasureOfTheOriginals() {
        archiveLink("login:bob");
        long before = archive.describe(original).position();
        runClones(List.of("/registers/", "/log/", "/removals/"), () -> {
            clones.put("trial", 1);
            clones.write("n0", original, TestCluster.operator(Op.ERASE, "trial", 5, "login:bob"));
        });
        archive.tenant("later", 1);
        cluster.world.runFor(30_000);
        archiveErasureOfAda();
        RestoreFixture heir = archive.elsewhere();
        long history =
                choosing(heir.failureOf(ArchiveScenes.ALL), "tenants \\[later").cluster();

        heir.restore(new RestoreRequest(ARCHIVE, "shop", before, RestoreRequest.END, null, 0, history, false, false));

        assertThat(ArchiveScenes.served(heir, "shop", "ada", "bob")).isEmpty();
    }

    @Test
    void aRecoveryFromCopiesTakesNeitherHistoryUnasked() {
        runClones(
                List.of("/registers/", "/log/"),
                () -> clones.write("n0", original, TestCluster.link(1, "login:trial")));
        cluster.world.runFor(30_000);
        archiveLink("login:real");

        restoreBackup();

        assertThatThrownBy(() -> recover("shop", RecoveryRequest.WITH_LOSS)).hasMessageContaining("two histories");
        recover("shop", RecoveryRequest.WITH_LOSS.acceptingLostErasures());
        assertThat(ArchiveScenes.served(archive, "shop", "ada", "trial", "real"))
                .containsExactly("ada");
    }

    private void runClones(Runnable use) {
        runClones(List.of("/registers/"), use);
    }

    /** Each leaps, so that the originals' version passes that of the clones. */
    private void elect(int times) {
        for (int i = 0; i < times; i++) {
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
            KeyHash key = KeyHash.of("key " + i);
            cluster.wish(new Change.KeyRevoked(key));
        }
    }

    private static RestoreRequest choosing(String refusal, String what) {
        return historiesIn(refusal, what).findFirst().orElseThrow();
    }

    private static Stream<RestoreRequest> historiesIn(String refusal, String what) {
        return Pattern.compile("(\\w{16}) \\(only it has the " + what)
                .matcher(refusal)
                .results()
                .map(history -> new RestoreRequest(
                        ARCHIVE,
                        null,
                        RestoreRequest.END,
                        RestoreRequest.END,
                        null,
                        0,
                        Long.parseLong(history.group(1), 16),
                        false,
                        false));
    }

    private String problems() {
        return cluster.call("n0", _ -> cluster.administration("n0").cluster())
                .problems()
                .toString();
    }
}

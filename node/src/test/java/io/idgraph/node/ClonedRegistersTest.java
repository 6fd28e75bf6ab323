package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unmarked clones run on other machines, and write to the folder of their originals. */
class ClonedRegistersTest extends ColdRestoreFixture {
    private static final KeyHash KEY = KeyHash.of("a key");

    private final TestCluster clones = new TestCluster(TestCluster.TINY);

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
    @ExpectedToFail(value = "log objects do not say whose history they are", withExceptions = AssertionError.class)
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

    private void runClones(Runnable use) {
        runClones(List.of("/registers/"), use);
    }

    /** The clones have a world of their own, so these folders are carried over. They delete the registers that they stem from. */
    private void runClones(List<String> folders, Runnable use) {
        cluster.world.runFor(10_000);
        List<Drive.Image> volumes = backUp();
        var theirs = clones.world.store(ARCHIVE);
        archive.store().copyTo(theirs);
        for (int i = 0; i < volumes.size(); i++) {
            clones.nodeMachines().get(i).losePower();
            clones.nodeMachines().get(i).drive().restore(volumes.get(i), true);
        }
        clones.startStopped();
        clones.world.runFor(10_000);
        use.run();
        clones.world.runFor(10_000);
        theirs.names().stream()
                .filter(name -> folders.stream().noneMatch(name::contains))
                .forEach(theirs::lose);
        archive.store().names().stream()
                .filter(name -> name.contains("/registers/"))
                .forEach(archive.store()::lose);
        theirs.copyTo(archive.store());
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
        String history = Pattern.compile("(\\w{16}) \\(only it has the " + what)
                .matcher(refusal)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        return new RestoreRequest(
                ARCHIVE,
                null,
                RestoreRequest.END,
                RestoreRequest.END,
                null,
                0,
                Long.parseLong(history, 16),
                false,
                false);
    }

    private String problems() {
        return cluster.call("n0", _ -> cluster.administration("n0").cluster())
                .problems()
                .toString();
    }
}

package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.Problem;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that name no archive serve no tenant until the operator has said whether there is one. */
class HeldRestoreTest extends ColdRestoreFixture {
    private static final String PHONE = "phone:+14155552671";
    private static final Event ERASURE = operator(Op.ERASE, "e", 5, "login:ada");

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void everyCallIsRefusedWithTheCommands(int partitions) {
        archive.tenant("shop", partitions);
        restoreFromBeforeArchive(this::archiveErasureOfAda);

        assertServesNothing();
        turnArchiveOff();
        assertThat(has("shop", "login:ada")).isTrue();
        assertThat(archive.exists("new")).isFalse();
    }

    @Test
    void neitherARestartNorASecondMarkNorAnotherTenantsRestoreEndsThat() {
        restoreFromBeforeArchive(() -> {});

        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.startStopped();
        cluster.world.runFor(10_000);
        assertServesNothing();

        var copy = archive.run(RestoreFixture.one("shop", "copy", 0)).results().getFirst();
        assertThat(copy.error()).isNull();
        assertThat(copy.resendErasuresFromMillis())
                .as("since its source has gone back")
                .isNotNull();
        assertServesNothing();

        markAndStart(backUp());
        awaitCensus();
        assertServesNothing();
    }

    @Test
    void copiesThatNameTheirArchiveNeedNoCommand() {
        markAndStart(backup);
        awaitCensus();

        save(ERASURE);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void anErasureThatWasRefusedTakesWhatOnlyTheArchiveHadOnceItIsResent() {
        save(link(2, "login:ada", PHONE));
        restoreFromBeforeArchive(() -> save(
                operator(Op.UNLINK, "u", 3, "login:ada", PHONE),
                link(4, "login:bob", PHONE),
                link(4, "login:ada", "cookie:hers")));
        assertThatThrownBy(() -> save(ERASURE)).hasMessageContaining("backup set");

        setArchive(ARCHIVE);
        recover("shop", WITH_LOSS);
        save(ERASURE);

        assertThat(Stream.of("login:ada", "cookie:hers", "login:bob", PHONE).filter(one -> has("shop", one)))
                .containsExactly("login:bob", PHONE);
    }

    @Test
    void anArchivedSuppressionOutlivesTheLossOfTheClusterBeforeItsRecovery() {
        restoreFromBeforeArchive(() -> save(new Event(Op.ERASE, "s", 3, identifiers("login:ada"), Flags.SUPPRESS)));
        assertThatThrownBy(() -> save(ERASURE)).hasMessageContaining("backup set");
        setArchive(ARCHIVE);
        assertThatThrownBy(() -> save(ERASURE)).hasMessageContaining("set aside");
        cluster.world.runFor(30_000);

        RestoreFixture other = archive.elsewhere();
        var restored = other.restore(ArchiveScenes.withYes(RestoreFixture.one("shop", null, 0)));
        other.cluster.write("n1", restored, link(9, "login:ada"));

        assertThat(other.export(restored)).isEmpty();
    }

    @Test
    void nothingExpiresByThePolicyOfTheCopies() {
        long twentyDays = Duration.ofDays(20).toMillis();
        expireCookiesAfter(30);
        save(link(cluster.world.machine("n0").wallMillis() - twentyDays, "login:ada", "cookie:c"));
        restoreFromBeforeArchive(() -> expireCookiesAfter(400));

        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(twentyDays));
        cluster.world.runFor(90_000);
        assertThat(idOf(original, "cookie:c")).isNotNull();

        turnArchiveOff();
        cluster.world.runFor(90_000);
        assertThat(has("shop", "cookie:c")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "marked again"})
    void aClusterThatHasGoneOnWithoutTheArchiveNeverJoinsIt(String way) {
        restoreFromBeforeArchive(() -> archiveLink("login:eve"));
        turnArchiveOff();
        save(ERASURE);
        if (way.equals("marked again")) {
            markAndStart(backUp());
            awaitCensus();
        }
        List<String> objects = archive.store().names();

        assertThatThrownBy(() -> setArchive(ARCHIVE)).hasMessageContainingAll("another history", "new URL");

        assertThat(archive.store().names()).isEqualTo(objects);
        forgoArchiveIfAsked();
        setArchive("/new");
        archiveLink("login:since");
        assertThat(problems()).isEmpty();
    }

    @Test
    void aMistypedUrlIsNoConsentToGoOnWithout() {
        restoreFromBeforeArchive(this::archiveErasureOfAda);

        assertThatThrownBy(() -> setArchive("/typo")).hasMessageContainingAll("Check the URL", "backup off");
        assertServesNothing();
        setArchive(ARCHIVE);
        recover("shop", WITH_LOSS);
        assertThat(has("shop", "login:ada")).isFalse();
    }

    @Test
    void norOneThatHasTheDeletionOfItsTenant() {
        restoreFromBeforeArchive(() -> {
            cluster.call("n0", service -> service.deleteTenant("shop"));
            cluster.world.runFor(10_000);
        });
        turnArchiveOff();

        assertThatThrownBy(() -> setArchive(ARCHIVE)).hasMessageContaining("another history");
    }

    @Test
    void norOneThatWasGivenUpWhileTheCensusWaitedForIt() {
        archiveErasureOfAda();
        archive.store().setUnreachable(true);
        markAndStart(backup);
        cluster.world.runFor(10_000);
        turnArchiveOff();
        awaitCensus();
        archive.store().setUnreachable(false);

        assertThatThrownBy(() -> setArchive(ARCHIVE)).hasMessageContaining("another history");
    }

    @Test
    void butItReturnsToItsOwnLaterArchiveAndSoDoItsCopies() {
        restoreFromBeforeArchive(() -> {});
        turnArchiveOff();
        cluster.world.runFor(10_000);
        List<Drive.Image> alone = backUp();
        setArchive("/own");
        turnArchiveOff();
        setArchive("/own");
        archiveErasureOfAda();

        markAndStart(alone);
        awaitCensus();
        setArchive("/own");
        recover("shop", WITH_LOSS);

        assertThat(has("shop", "login:ada")).isFalse();
    }

    private void assertServesNothing() {
        // The calls that skip the loop, and those for many tenants, go by this.
        assertThat(cluster.administration("n1").cachedTenant("shop")).isNull();
        Stream.<Runnable>of(
                        () -> has("shop", "login:ada"),
                        () -> save(ERASURE),
                        () -> expireCookiesAfter(1),
                        () -> archive.tenant("new", 1))
                .forEach(write -> assertThatThrownBy(write::run).hasMessageContainingAll("backup set", "backup off"));
        assertThat(problems()).singleElement().asString().contains("restore_needs_archive", "backup set", "backup off");
    }

    private List<Problem> problems() {
        return Stream.of("n0", "n1", "n2")
                .flatMap(node -> cluster.node(node).problems().stream())
                .toList();
    }

    private void expireCookiesAfter(int days) {
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withExpiry(Map.of("cookie", days))));
    }
}

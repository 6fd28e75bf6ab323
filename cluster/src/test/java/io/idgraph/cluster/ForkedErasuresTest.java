package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.identifiers;
import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static io.idgraph.cluster.api.RecoveryRequest.EXACT;
import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erasures between a cold restore and {@code backup set} act on the archived history as if they had followed it. */
class ForkedErasuresTest extends ColdRestoreFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneTakesHerProfilesInBothHistories(int partitions) {
        archive.tenant("shop", partitions);
        restoreFromBeforeArchive(() -> save(link(2, "login:ada", "email:old@x.org"), link(2, "login:bob")));
        save(link(3, "login:ada", "email:new@x.org"), erase("e", 5, Flags.IF_ONE_PERSON | Flags.SUPPRESS));

        recoverFromArchive();
        save(link(9, "email:old@x.org"), link(9, "email:new@x.org"));

        assertThat(served("login:ada", "email:old@x.org", "email:new@x.org", "login:bob"))
                .containsExactly("login:bob");
    }

    @Test
    void theRedeliveryOfAnArchivedOneSparesHerReturn() {
        restoreFromBeforeArchive(() -> save(erase("e", 5, Flags.IF_ONE_PERSON), link(6, "login:ada", "cookie:back")));
        save(erase("e", 7, Flags.IF_ONE_PERSON));

        recoverFromArchive();

        assertThat(served("login:ada", "cookie:back")).hasSize(2);
    }

    @Test
    void oneThatWasRefusedStaysRefused() {
        save(link(2, "login:bob"), operator(Op.RELEASE, "r", 3, "login:ada", "login:bob"));
        restoreFromBeforeArchive(() -> save(operator(Op.UNLINK, "u", 4, "login:ada", "login:bob")));
        save(erase("e", 5, Flags.IF_ONE_PERSON));
        assertThat(served("login:ada")).isNotEmpty();

        recoverFromArchive();

        assertThat(served("login:ada", "login:bob")).hasSize(2);
    }

    @Test
    void oneThatMeetsSeveralPeopleInTheArchiveSparesTheOthers() {
        restoreFromBeforeArchive(
                () -> save(link(2, "login:bob"), operator(Op.RELEASE, "r", 3, "login:ada", "login:bob")));
        save(erase("e", 5, Flags.IF_ONE_PERSON));

        recoverFromArchive();

        assertThat(served("login:ada", "login:bob")).containsExactly("login:bob");
    }

    @Test
    void anUnsuppressHoldsToo() {
        save(erase("e", 5, Flags.SUPPRESS));
        restoreFromBeforeArchive(() -> save(link(2, "login:bob")));
        save(operator(Op.UNSUPPRESS, "u", 6, "login:ada"));

        recoverFromArchive();
        save(link(9, "login:ada"));

        assertThat(served("login:ada")).isNotEmpty();
    }

    @Test
    void aRefusedLinkDoesNotUndoAnArchivedUnsuppress() {
        save(erase("e", 5, Flags.SUPPRESS));
        restoreFromBeforeArchive(() -> save(operator(Op.UNSUPPRESS, "u", 6, "login:ada")));
        save(link(7, "login:ada"));

        recoverFromArchive();
        save(link(9, "login:ada"));

        assertThat(served("login:ada")).isNotEmpty();
    }

    @Test
    void afterAPurgeTheFloorsAndTheRestOfTheLogCount() {
        purgeAdaInFork();
        save(operator(Op.ERASE, "b", 5, "login:bob"));
        setArchive(ARCHIVE);

        assertThatThrownBy(() -> recover("shop", EXACT)).hasMessageContaining("its home's log is gone");
        recover("shop", WITH_LOSS);

        assertThat(served("login:ada", "login:bob", "cookie:his")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a floor does not say that its whole profile went", withExceptions = AssertionError.class)
    void oneThatWasPurgedTakesWhatOnlyTheArchiveHasOfHer() {
        purgeAdaInFork();

        recoverFromArchive();

        assertThat(served("cookie:hers")).isEmpty();
    }

    private void purgeAdaInFork() {
        restoreFromBeforeArchive(() -> save(link(2, "login:ada", "cookie:hers"), link(2, "login:bob", "cookie:his")));
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(0)));
        save(erase("e", 5, Flags.NONE));
        cluster.world.runFor(60_000);
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(1)));
    }

    private void recoverFromArchive() {
        setArchive(ARCHIVE);
        recover("shop", WITH_LOSS);
    }

    private List<String> served(String... identifiers) {
        return Stream.of(identifiers).filter(one -> has("shop", one)).toList();
    }

    private static Event erase(String id, long ts, int flags) {
        return new Event(Op.ERASE, id, ts, identifiers("login:ada"), flags);
    }
}

package io.idgraph.node;

import static io.idgraph.cluster.api.RecoveryRequest.WITH_LOSS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Shown;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileIds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erasures between a cold restore and {@code backup set} act on the archived history as if they had followed it. */
class ForkedErasuresTest extends ColdRestoreFixture {
    private static final String PHONE = "phone:+14155552671";

    ForkedErasuresTest() {
        super(BEFORE_FINALIZE);
    }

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

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneSparesAStrangerWhoHasHerPhoneInTheArchive(int partitions) {
        archive.tenant("shop", partitions);
        save(link(2, "login:ada", PHONE));
        restoreFromBeforeArchive(() -> save(
                operator(Op.UNLINK, "u", 3, "login:ada", PHONE),
                link(4, "login:bob", PHONE),
                link(4, "login:bob", "cookie:his")));
        save(operator(Op.ERASE, "e", 5, PHONE), operator(Op.ERASE, "again", 6, PHONE));

        recoverFromArchive();

        assertThat(served("login:ada", PHONE, "login:bob", "cookie:his")).containsExactly("login:bob", "cookie:his");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneByHerPhoneTakesHerIfThatIsStillHers(boolean hadItInTheCopies) {
        save(hadItInTheCopies ? link(2, "login:ada", PHONE) : link(2, "login:bob"));
        restoreFromBeforeArchive(() -> save(link(3, "login:ada", PHONE), link(3, "login:ada", "cookie:hers")));
        save(operator(Op.ERASE, "e", 5, PHONE));

        recoverFromArchive();

        assertThat(served("login:ada", PHONE, "cookie:hers")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneForAVersionOfHerProfileTakesAllOfHerButNoSecondPerson(boolean hasMerged) {
        restoreFromBeforeArchive(() -> {
            save(link(2, "login:ada", "cookie:hers"), link(2, "login:bob"));
            if (hasMerged) {
                save(operator(Op.RELEASE, "r", 3, "login:ada", "login:bob"));
            }
        });
        var seen = cluster.resolve("n0", archive.find("shop"), IdentityService.LATEST, "login:ada")
                .profiles()
                .getFirst();
        save(new Event(
                Op.ERASE,
                "e",
                5,
                identifiers("login:ada"),
                Flags.NONE,
                Event.NONE_IGNORED,
                new Shown(ProfileIds.scrambledIn(seen.id()), seen.version())));

        recoverFromArchive();

        assertThat(served("login:ada", "login:bob")).containsExactly("login:bob");
        assertThat(has("shop", "cookie:hers")).isEqualTo(hasMerged);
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

        assertThatThrownBy(() -> recover("shop", WITH_LOSS)).hasMessageContaining("its home's log is gone");
        recover("shop", WITH_LOSS.acceptingLostErasures());

        assertThat(served("login:ada", "login:bob", "cookie:his")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a floor does not say that its whole profile went", withExceptions = AssertionError.class)
    void oneThatWasPurgedTakesWhatOnlyTheArchiveHasOfHer() {
        purgeAdaInFork();

        setArchive(ARCHIVE);
        recover("shop", WITH_LOSS.acceptingLostErasures());

        assertThat(served("cookie:hers")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "her other members' floors take only themselves", withExceptions = AssertionError.class)
    void oneByAPhoneThatHasChangedHandsStillTakesAllOfHer() {
        save(link(2, "login:ada", PHONE));
        restoreFromBeforeArchive(() -> save(
                operator(Op.UNLINK, "u", 3, "login:ada", PHONE),
                link(4, "login:bob", PHONE),
                link(4, "login:ada", "cookie:hers")));
        save(operator(Op.ERASE, "e", 5, PHONE));

        recoverFromArchive();

        assertThat(served("cookie:hers")).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a copy gets only floors", withExceptions = AssertionError.class)
    void soDoesOneInACopyThatIsRestoredMeanwhile() {
        restoreFromBeforeArchive(() -> save(link(2, "login:ada", "cookie:hers")));
        save(erase("e", 5, Flags.NONE));

        archive.restore(RestoreFixture.one("shop", "copy", 0));

        assertThat(Stream.of("login:ada", "cookie:hers").filter(one -> has("copy", one)))
                .isEmpty();
    }

    private void purgeAdaInFork() {
        restoreFromBeforeArchive(() -> save(link(2, "login:ada", "cookie:hers"), link(2, "login:bob", "cookie:his")));
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(0)));
        save(erase("e", 5, Flags.NONE));
        cluster.world.runFor(60_000);
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(1)));
        upgradeAndFinalize();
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

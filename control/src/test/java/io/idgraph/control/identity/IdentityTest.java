package io.idgraph.control.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Platform;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handshakes between nodes that have nothing but their identities. */
class IdentityTest {
    private static final List<String> FOUNDERS = List.of("a", "b", "c");

    private final World world = new World(1);
    private final Map<String, Machine> machines = new HashMap<>();

    private record Member(String name, Identity identity, IdentityScreen screen) {}

    @Test
    void aNewFounderAndANodeOfAnEarlierClusterKeepEachOtherOut() throws IOException {
        Member oldC = founder("c");
        assertThat(dial(founder("a"), oldC)).isTrue();

        Member a = founder("a");

        assertThat(objection(a, oldC, true).reason()).contains("has the data of another cluster");
        assertThat(dial(oldC, a)).isFalse();
        assertThat(dial(a, founder("b"))).isTrue();
        assertThat(dial(a, founder("c"))).isTrue();
    }

    @Test
    void upgradedClustersAreToldApartByTheirMarks() throws IOException {
        Member a = upgraded("a", 1);

        assertThat(dial(a, upgraded("b", 2))).isFalse();
        assertThat(dial(a, founder("c"))).isFalse();
        assertThat(dial(a, upgraded("d", ClusterId.NO_MARK))).isTrue();
    }

    @Test
    void anUpgradedClusterWithoutTenantsIsNotEveryOther() throws IOException {
        Member a = upgraded("a", ClusterId.NO_MARK);
        Member other = upgraded("b", ClusterId.NO_MARK);
        Member marked = upgraded("c", 3);

        a.identity().learnUpgradeMark(1);
        other.identity().learnUpgradeMark(2);
        marked.identity().learnUpgradeMark(1);

        assertThat(dial(restarted("a"), other)).isFalse();
        assertThat(marked.identity().cluster()).isEqualTo(ClusterId.upgraded(3));
    }

    @Test
    void anEmptyNodeJoinsMostOfItsSeeds() throws IOException {
        Member empty = start("d", FOUNDERS, OptionalLong.empty());
        Member stranger = upgraded("c", 2);

        dial(empty, stranger);
        dial(empty, upgraded("a", 1));
        world.runFor(60_000);
        dial(empty, stranger);
        assertThat(empty.identity().cluster()).isEqualTo(ClusterId.NONE);
        assertThat(empty.identity().problems().toString()).contains("cannot tell which cluster");

        dial(empty, upgraded("b", 1));
        assertThat(restarted("d").identity().cluster()).isEqualTo(ClusterId.upgraded(1));
    }

    @Test
    void anEmptyNodeJoinsNoCallerAndNoNodeThatIsNotItsSeed() throws IOException {
        Member empty = start("d", FOUNDERS, OptionalLong.empty());
        List<Member> callers = List.of(start("b", FOUNDERS, OptionalLong.empty()), upgraded("a", 2), upgraded("c", 2));
        Member noSeed = upgraded("e", 2);

        for (int round = 0; round < 3; round++) {
            assertThat(callers).noneMatch(caller -> dial(caller, empty));
            assertThat(dial(empty, noSeed)).isFalse();
            world.runFor(60_000);
        }

        assertThat(empty.identity().cluster()).isEqualTo(ClusterId.NONE);
        assertThat(empty.identity().problems().toString()).contains("is called by [a, c, e]");
    }

    @Test
    void aNodeWhoseFileIsDamagedLearnsItsClusterFromTheOneSeedThatIsLeft() throws IOException {
        Member a = founder("a");
        dial(a, founder("b"));
        world.runFor(1_000);
        machines.get("b").drive().corrupt("cluster", 6);
        Member b = restarted("b");

        assertThat(dial(b, a)).isFalse();
        world.runFor(2_100);
        dial(b, a);

        assertThat(dial(b, a)).isTrue();
    }

    @Test
    void aFormattedDirectoryCannotJoinAsIfItWereEmpty() {
        format("b");

        assertThatIOException()
                .isThrownBy(() -> open("b", machines.get("b").start(), List.of("a", "c"), OptionalLong.empty()))
                .withMessageContaining("start with an empty directory");
    }

    @Test
    void aDirectoryServesOnlyItsOwnNode() throws IOException {
        founder("a");

        assertThatIOException()
                .isThrownBy(() -> open("e", rerun("a"), FOUNDERS, OptionalLong.empty()))
                .withMessageContaining("holds the data of node a, not of e");
    }

    @Test
    void aFounderMeetsNobodyBeforeItsMarkIsSaved() throws IOException {
        format("a").drive().fill(0);
        Member a = restarted("a");
        assertThat(a.screen().describeSelf()).isNull();

        machines.get("a").drive().makeRoom();
        world.runFor(1_000);

        assertThat(dial(a, founder("b"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "two words", "a/b"})
    void aTokenIsOnePlainWord(String token) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new RestoreMark(token, false, 0))
                .withMessageContaining("letters");
    }

    private static boolean dial(Member caller, Member callee) {
        var greeting = new ByteReader(caller.screen().describeSelf());
        boolean isWelcome = objection(caller, callee, true) == null;
        return callee.screen().objectionTo(caller.name(), greeting, false) == null && isWelcome;
    }

    private static PeerScreen.Objection objection(Member judge, Member peer, boolean wasDialed) {
        return judge.screen()
                .objectionTo(peer.name(), new ByteReader(peer.screen().describeSelf()), wasDialed);
    }

    private Member founder(String name) throws IOException {
        format(name);
        return restarted(name);
    }

    private Member upgraded(String name, long mark) throws IOException {
        return start(name, FOUNDERS, OptionalLong.of(mark));
    }

    private Machine format(String name) {
        Machine machine = newMachine(name);
        world.await(Identity.format(machine.start().disk()), 1_000);
        machine.kill();
        return machine;
    }

    private Member start(String name, List<String> seeds, OptionalLong mark) throws IOException {
        return open(name, newMachine(name).start(), seeds, mark);
    }

    private Member restarted(String name) throws IOException {
        return open(name, rerun(name), FOUNDERS, OptionalLong.empty());
    }

    private Platform rerun(String name) {
        world.runFor(1_000);
        machines.get(name).kill();
        return machines.get(name).start();
    }

    /** Namesakes need machines of their own. */
    private Machine newMachine(String name) {
        machines.put(name, world.addMachine("machine-" + world.machines().size()));
        return machines.get(name);
    }

    private Member open(String name, Platform platform, List<String> seeds, OptionalLong mark) throws IOException {
        var identity = new Identity(platform, name, Levels.OF_THIS_RELEASE, seeds, mark);
        world.runFor(1_000);
        return new Member(name, identity, new IdentityScreen(identity, Catalog::new));
    }
}

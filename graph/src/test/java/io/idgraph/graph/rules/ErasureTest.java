package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.RangeDigest;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the comparison with the naive model does not reach. */
class ErasureTest {
    private static final long NOW = 1_700_000_000_000L;
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final String ADA = "email:ada@example.com";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void anUnsureLinkWithoutAPairDoesNotBringHerBack() {
        Event unsure = flagged(Flags.UNSURE, NOW + 20 * DAY, "login:ada");
        tenant.apply(unsure);

        erase(Flags.NONE, "login:ada");

        assertThat(tenant.status(unsure)).isEqualTo(Status.ERASED);
    }

    @Test
    void norDoesALinkWhoseTimeWasIgnoredAtFirst() {
        long farAhead = NOW + 100 * DAY;
        tenant.apply(LocalTenant.untimed(farAhead, "login:ada", "cookie:c"));

        erase(Flags.NONE, "login:ada");

        assertThat(tenant.status(link(farAhead, "login:ada", "cookie:c"))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 1, "login:ada", "cookie:c"))).isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {Flags.NONE, Flags.ONLY_NAMED})
    void aBlockedLoginTakesAlongTheAliasesThatItHad(int flags) {
        tenant.home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of("old")));
        tenant.apply(link(NOW - 9, "login:ada", "old:cut"), link(NOW - 9, "login:bob", "old:his"));
        tenant.apply(event(Op.BLOCK, "b", NOW - 8, "login:ada"));
        tenant.apply(link(NOW - 7, "login:ada", "old:later", "old:his"), link(NOW - 7, "login:cy", "old:cut"));

        tenant.apply(new Event(Op.ERASE, "e", NOW, List.of(identifier("login:ada")), flags));

        assertThat(tenant.remainsOf(List.of("old:cut", "old:later"))).containsExactly("old:later");
        assertThat(tenant.together("login:bob", "old:his")).isTrue();
        assertThat(tenant.home.counts()).isEqualTo(new Counts(4, 3, 0));
    }

    @Test
    void aHubThatWasErasedBeforeItsBlockReturnsWithoutSuspicion() {
        IntStream.range(0, 30).forEach(i -> tenant.apply(link(NOW - 100 + i, "login:u" + i, "cookie:kiosk")));
        assertThat(tenant.home.blocklist().suspects(1)).hasSize(1);
        erase(Flags.NONE, "cookie:kiosk");

        tenant.apply(link(NOW + DAY, "login:ada", "cookie:kiosk"));

        assertThat(tenant.repair()).noneMatch(event -> event.op() == Op.BLOCK);
        assertThat(tenant.together("login:ada", "cookie:kiosk")).isTrue();
    }

    @Test
    void aSecondPhoneIsDoubtedAlsoIfHerFirstWasUnlinkedBeforeHerErasure() {
        String own = "phone:+14155550100";
        String friends = "phone:+14155550101";
        tenant.apply(
                link(NOW - 3, ADA, own), link(NOW - 2, "login:ada", ADA), event(Op.UNLINK, "u", NOW + 1, ADA, own));
        erase(Flags.NONE, "login:ada");
        tenant.apply(link(NOW + 2 * DAY, ADA, own), link(NOW + 2 * DAY, ADA, friends));
        assertThat(tenant.together(ADA, own)).isTrue();

        tenant.apply(event(Op.BLOCK, "b", NOW + 2 * DAY, own), event(Op.RETRY, "r", NOW + 2 * DAY, ADA, friends));

        assertThat(tenant.together(ADA, friends)).isFalse();
    }

    @Test
    void aBlockedEmailNamesThePersonWhomItLeaves() {
        tenant.apply(link(NOW, "login:ada", ADA, "phone:+14155550100"), event(Op.BLOCK, "b", NOW, ADA));

        assertThat(erase(Flags.NONE, ADA))
                .isEqualTo(new Erasure(1, List.of(identifier("login:ada"), identifier("phone:+14155550100")), false));
        assertThat(tenant.remainsOf(List.of(ADA))).isEmpty();
    }

    @Test
    void replicasCompareManyFloorsInOneRange() {
        for (int i = 0; i < 100; i++) {
            erase(Flags.NONE, "login:user" + i);
        }

        assertThat(RangeDigest.endOfGiantsRange(tenant.home.giants(), 0, 512)).isEqualTo(Keys.END);
    }

    @Test
    void aLinkThatWasSuppressedStaysOutAfterwards() {
        assertThat(erase(Flags.SUPPRESS, ADA).removed()).isZero();
        assertThat(tenant.status(link(NOW + 5, ADA))).isEqualTo(Status.ERASED);

        tenant.apply(event(Op.UNSUPPRESS, "u", NOW, ADA));

        assertThat(tenant.status(link(NOW + 5, ADA))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 6, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    void waitingRepairsAndOldRetractionsLoseTheValue() {
        tenant.home.changePolicy(PolicyChange.NONE.underThirdEdition());
        tenant.apply(link(NOW, ADA, "cookie:old"), event(Op.UNLINK, "u", NOW, ADA, "cookie:old"));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));
        tenant.apply(
                link(NOW, ADA, "cookie:a"), link(NOW, ADA, "cookie:b"), link(NOW, "email:bob@example.com", "cookie:a"));
        tenant.apply(event(Op.UNLINK, "u", NOW + DAY, ADA, "cookie:b"));
        assertThat(tenant.home.needsRepair()).isTrue();

        erase(Flags.NONE, ADA);
        assertThat(tenant.remainsOf(List.of(ADA))).containsExactly(ADA);
        tenant.conceal();

        assertThat(tenant.remainsOf(List.of(ADA))).isEmpty();
        assertThat(tenant.status(link(NOW + 1, ADA, "cookie:b"))).isEqualTo(Status.STALE);
    }

    @Test
    void aFingerprintErasesItsIdentifierAndItsBlock() {
        tenant.apply(link(NOW, "login:ada", ADA, "crm:card"), event(Op.BLOCK, "b", NOW, "crm:stranger", "crm:card"));
        List<Identifier> named = Stream.of(ADA, "crm:stranger", "crm:card")
                .map(text -> Fingerprint.of(tenant.keys, identifier(text)).asIdentifier())
                .toList();

        tenant.apply(new Event(Op.ERASE, "x", NOW, named, Flags.ONLY_NAMED));

        assertThat(tenant.home.counts()).isEqualTo(new Counts(1, 1, 0));
        assertThat(tenant.remainsOf(List.of(ADA, "crm:stranger", "crm:card"))).isEmpty();
        assertThat(tenant.status(link(NOW, ADA))).isEqualTo(Status.ERASED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGiantOrABlockedHubGoesInShortTurns(boolean blocked) {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(100_000));
        IntStream.range(0, 50_000).forEach(i -> tenant.apply(link(NOW, ADA, "cookie:" + i)));
        if (blocked) {
            tenant.apply(event(Op.BLOCK, "b", NOW, ADA));
        }
        EventBatch erasure = EventBatch.of(List.of(event(Op.ERASE, "x", NOW, ADA)));

        Decided turn;
        int turns = 0;
        do {
            turn = Rules.decide(tenant.home, tenant.slice, erasure, 0, 1000);
            assertThat(turn.work()).isLessThan(1100);
            turns++;
        } while (turn.eventCount() == 0);

        assertThat(turns).isGreaterThan(200);
        assertThat(turn.outcomes().erasure(0).truncated()).isEqualTo(blocked);
        assertThat(tenant.home.counts()).isEqualTo(blocked ? new Counts(50_000, 50_000, 0) : new Counts(0, 0, 0));
        assertThat(tenant.remainsOf(List.of(ADA))).isEmpty();
    }

    private Erasure erase(int flags, String text) {
        return tenant.apply(new Event(Op.ERASE, "x", NOW, List.of(identifier(text)), flags))
                .outcomes()
                .erasure(0);
    }
}

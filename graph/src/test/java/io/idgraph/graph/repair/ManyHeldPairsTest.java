package io.idgraph.graph.repair;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An end's held pairs can be found however many they are, and their retries keep their order across steps. */
class ManyHeldPairsTest {
    private static final String KIOSK = "device:kiosk";
    private static final String GUEST = "email:guest@example.com";
    private static final int CUT = 3000;
    private static final int HELD = 4000;

    private final LocalTenant tenant = new LocalTenant();

    /** The cut pairs have the higher marks, and the marks fall as the numbers rise. */
    @BeforeEach
    void blockAKiosk() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10_000));
        IntStream.range(0, CUT).forEach(i -> tenant.apply(link(100_000 - i, KIOSK, cookie(i))));
        tenant.apply(event(Op.BLOCK, "b", 0, KIOSK));
        IntStream.range(CUT, CUT + HELD).forEach(i -> tenant.apply(link(100_000 - i, KIOSK, cookie(i))));
    }

    @Test
    void piecesThatHoldNothingButTheBlockedCallForNoRepair() {
        assertThat(tenant.home.needsRepair()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {300_000, Long.MAX_VALUE})
    void cutPairsGoFirstAndThenTheLowerMarksHoweverLittleMemoryThereIs(long bytesMax) {
        tenant.apply(event(Op.UNBLOCK, "u", 0, KIOSK));

        List<String> retried = new ArrayList<>();
        for (RepairSearch search = new RepairSearch(bytesMax); tenant.home.needsRepair(); ) {
            Repairs step = tenant.read(search::nextStep);
            assertThat(step.events().count()).isLessThanOrEqualTo(DuePairs.PAIRS_PER_STEP);
            step.events()
                    .events()
                    .forEach(retry -> retried.add(retry.identifiers().getLast().toString()));
            tenant.apply(step.events());
            tenant.home.repairsDone(step.progress());
        }

        assertThat(retried)
                .isEqualTo(
                        Stream.concat(cookies(0, CUT).reversed().stream(), cookies(CUT, CUT + HELD).reversed().stream())
                                .toList());
        assertThat(tenant.slice.size(Table.HELD)).isZero();
    }

    @Test
    void aContestIsPartedBeforeALongSearchEnds() {
        tenant.allowIntroductions();
        tenant.apply(event(Op.UNBLOCK, "u", 0, KIOSK));
        RepairSearch search = new RepairSearch();
        assertThat(tenant.read(search::nextStep).events().events()).isEmpty();

        tenant.apply(
                link(1, "login:a", "cookie:c"),
                link(2, "email:guest@example.com", "cookie:c"),
                link(3, "login:b", "cookie:c"));

        assertThat(tenant.read(search::nextStep).events().events())
                .extracting(Event::op)
                .containsExactly(Op.PART);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 1000})
    void aListingShowsEachPairOnceThoughMostPagesAreEmpty(int limit) {
        IntStream.range(0, CUT + HELD)
                .filter(i -> i % 1000 > 20)
                .forEach(i -> tenant.apply(event(Op.UNLINK, "u", 0, KIOSK, cookie(i))));

        assertThat(tenant.held(Identifier.of(KIOSK), limit))
                .containsExactlyInAnyOrderElementsOf(tenant.held(null, 1000))
                .hasSize(7 * 21);
        assertThat(tenant.read(reads -> reads.held(Identifier.of(KIOSK), null, limit))
                        .held())
                .hasSize(Math.min(limit, 7 * 21));
    }

    @Test
    void aSplitThatAPartOvertakesStillHasAllItsPiecesRetried() {
        overtakeASplitAfter(flagged(Flags.CONFIRMED, 4, GUEST, "crm:b"));

        assertThat(tenant.repair()).extracting(Event::op).containsExactly(Op.PART, Op.RETRY);
        assertThat(tenant.together(GUEST, "login:b")).isTrue();
    }

    @Test
    void butNoRetryGivesAnIntroducedEmailToAnotherLoginUnconfirmed() {
        overtakeASplitAfter(link(4, GUEST, "crm:b"));

        assertThat(tenant.repair()).extracting(Event::op).containsExactly(Op.PART);
        assertThat(tenant.together(GUEST, "login:b")).isFalse();
    }

    private void overtakeASplitAfter(Event claimOfGuest) {
        tenant.allowIntroductions();
        tenant.apply(
                link(1, "login:a", "cookie:c"),
                link(2, GUEST, "cookie:c"),
                link(3, "login:b", "crm:b"),
                claimOfGuest,
                link(5, "login:a", "cookie:wrong"));

        tenant.apply(event(Op.UNLINK, "u", 6, "login:a", "cookie:wrong"), link(7, "login:c", "cookie:c"));
    }

    @Test
    @ExpectedToFail(value = "retries are given out in the order of their tasks", withExceptions = AssertionError.class)
    void anUnrelatedRetryDoesNotWaitForThem() {
        tenant.apply(event(Op.UNBLOCK, "u", 0, KIOSK));

        tenant.apply(
                link(1, "login:a", "crm:c"), link(2, "login:b", "crm:c"), event(Op.UNLINK, "u", 3, "login:a", "crm:c"));

        assertThat(tenant.repair().stream()
                        .limit(DuePairs.PAIRS_PER_STEP)
                        .anyMatch(retry -> retry.identifiers().contains(Identifier.of("login:b"))))
                .isTrue();
    }

    private static List<String> cookies(int from, int to) {
        return IntStream.range(from, to).mapToObj(ManyHeldPairsTest::cookie).toList();
    }

    private static String cookie(int number) {
        return "cookie:visitor-" + number;
    }
}

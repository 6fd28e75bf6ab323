package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is too large for the worlds of {@link RulesAgainstModelTest}, or shows only in memory and checkpoints. */
class ForgettingTest {
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final String HUB = "device:a-shared-kiosk";

    private final Memory memory = new Memory();
    private final LocalTenant tenant = new LocalTenant(new Keys(1), memory);

    @Test
    void aHubWithTooManyHeldPairsToListIsHiddenAtOnceAndScrubbedByASweep() {
        int partners = 3_000;
        tenant.apply(event(Op.BLOCK, "b", 0, HUB));
        IntStream.range(0, partners).forEach(i -> tenant.apply(link(10, HUB, cookie(i))));
        assertThat(isInCheckpoint(HUB)).isTrue();

        long erasure = tenant.apply(event(Op.ERASE, "e", 10, HUB)).firstPosition();
        tenant.tidy();

        assertThat(tenant.held(null, 500)).isEmpty();
        assertThat(tenant.held(identifier(cookie(1)), 500)).isEmpty();
        assertThat(tenant.home.scrubbedThrough()).isLessThan(erasure);
        tenant.sweep(0);
        assertThat(tenant.home.scrubbedThrough()).isEqualTo(erasure);
        assertThat(tenant.home.counts()).isEqualTo(new Counts(partners, partners, 0));
        assertThat(isInCheckpoint(HUB)).isFalse();
        assertThat(tenant.apply(link(11, HUB, cookie(1))).outcomes().status(0)).isEqualTo(Status.HELD);
    }

    @Test
    void aHubThatComesBackBeforeItsSweepHasOnlyItsNewPairs() {
        tenant.apply(event(Op.BLOCK, "b", 0, HUB));
        IntStream.range(0, 1_000).forEach(i -> tenant.apply(link(10, HUB, cookie(i))));

        tenant.apply(event(Op.ERASE, "e", 10, HUB), link(11, HUB, cookie(7)));
        tenant.sweep(0);

        assertThat(tenant.held(null, 500)).map(HeldPair::b).containsExactly(identifier(cookie(7)));
        assertThat(tenant.home.counts().held()).isOne();
    }

    @Test
    void aGiantLosesItsOldCookiesInOneSweepAndIsErasedInSteps() {
        int cookies = 6 * Profile.GIANT_ABOVE;
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2 * cookies).withForgetting(Map.of("cookie", 1), null));
        IntStream.range(0, cookies)
                .forEach(i -> tenant.apply(link(i % 4 == 0 ? 5 * DAY : 0, "login:kiosk-owner", cookie(i))));

        tenant.sweep(3 * DAY);
        assertThat(tenant.resolve("login:kiosk-owner").size()).isEqualTo(1 + cookies / 4);
        assertThat(tenant.read(ReadPlanner::hotspots).busiestHubs())
                .map(Hotspots.Hub::partners)
                .containsExactly(cookies / 4L);

        EventBatch erasure = EventBatch.of(List.of(event(Op.ERASE, "e", 0, cookie(0))));
        int turns = 1;
        while (Rules.decide(tenant.home, tenant.slice, erasure, 0, null, 100).eventCount() == 0) {
            turns++;
        }
        assertThat(turns).isGreaterThan(10);
        assertThat(tenant.home.counts()).isEqualTo(new Counts(0, 0, 0));
        assertThat(isInCheckpoint("login:kiosk-owner")).isFalse();
    }

    @Test
    void aMergeThatMovesADueMemberCallsForAnotherSweep() {
        tenant.apply(link(1, "login:a", "cookie:old"), link(9, "crm:1", "device:d", "cookie:new"), link(9, "phone:+1"));
        tenant.apply(event(Op.EXPIRE, "cookie", 5), link(9, "phone:+1", "crm:1"));
        assertThat(tenant.home.leftovers().mayHaveMissedSome()).isFalse();

        tenant.apply(link(9, "login:a", "crm:1"));

        assertThat(tenant.home.leftovers().mayHaveMissedSome()).isTrue();
    }

    /** A reader takes an index entry and a profile that it has read at one position for a proof. */
    @Test
    void tidyingMovesNoProfileSinceItTakesNoPosition() {
        tenant.apply(
                link(1, "login:a", "cookie:c"), link(1, "login:b", "cookie:c"), event(Op.ERASE, "e", 1, "login:b"));
        tenant.home.giantLine().moveTo(1);

        tenant.tidy();

        assertThat(isInCheckpoint("login:b")).isFalse();
        assertThat(tenant.home.giants().size(Table.PROFILES)).isZero();
    }

    @Test
    void aPendingRepairDoesNotKeepAnErasedValue() {
        tenant.apply(link(1, "login:first-person", "cookie:c", "device:d"), link(1, "login:second-person", "cookie:c"));
        tenant.apply(
                event(Op.UNLINK, "u", 2, "login:first-person", "cookie:c", "device:d"),
                link(3, "login:first-person", "phone:+1"));
        tenant.apply(
                link(3, "login:third-person", "phone:+1"), event(Op.UNLINK, "v", 4, "login:first-person", "phone:+1"));
        tenant.apply(
                link(5, "login:third-person", "cookie:x"),
                link(5, "login:second-person", "cookie:x"),
                event(Op.UNLINK, "w", 6, "login:third-person", "cookie:x"));
        assertThat(tenant.home.repairs().pieces(10))
                .anyMatch(piece -> piece.member().equals(identifier("login:third-person")));

        tenant.apply(event(Op.ERASE, "e", 9, "login:third-person"));
        tenant.tidy();

        assertThat(isInCheckpoint("login:third-person")).isFalse();
        assertThat(tenant.repair()).allMatch(event -> !event.identifiers().contains(identifier("login:third-person")));
    }

    @Test
    void anIdThatAnEarlierReleaseMergedAwayIsGoneWithItsOwnerBeforeAnySweep() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        tenant.apply(link(1, "cookie:a"), link(1, "cookie:b"), link(1, "login:l"));
        List<String> ids = Stream.of("cookie:a", "cookie:b")
                .map(tenant::resolve)
                .map(ProfileView::id)
                .toList();
        tenant.apply(link(2, "login:l", "cookie:a", "cookie:b"));
        tenant.home.changePolicy(PolicyChange.upgrade(5));

        tenant.apply(new Event(Op.ERASE, "e", 0, List.of(identifier("cookie:a")), Flags.ONLY_NAMED));

        assertThat(tenant.read(reads -> reads.profile(ids.getFirst(), false)).gone())
                .isTrue();
        assertThat(tenant.apply(link(5 + DAY, "cookie:a")).outcomes().status(0)).isEqualTo(Status.ERASED);
        tenant.sweep(0);
        assertThat(tenant.read(reads -> reads.profile(ids.getFirst(), false)).gone())
                .isTrue();
        assertThat(tenant.export().getFirst().formerIds()).containsExactly(ids.getLast());
    }

    /** Each day's visitors come alone; some sign in, and of those some are held, unlinked or erased. */
    @Test
    void memoryLevelsOffWhileVisitorsComeAndGo() {
        int lifetime = 12;
        int visitors = 600;
        tenant.home.changePolicy(PolicyChange.NONE.withForgetting(Map.of("cookie", lifetime), null));
        long[] used = new long[6 * lifetime];
        for (int day = 0; day < used.length; day++) {
            List<Event> events = new ArrayList<>();
            for (int i = 0; i < visitors; i++) {
                String cookie = cookie(day * visitors + i);
                String login = "login:" + i / 4;
                events.add(link(day * DAY, cookie));
                if (i % 4 == 0) {
                    events.add(link(day * DAY, login, cookie));
                }
                switch (i % 40) {
                    case 4 -> events.add(link(day * DAY, "login:0", cookie));
                    case 8 -> events.add(event(Op.UNLINK, "u", day * DAY, login, cookie));
                    case 9 -> events.add(event(Op.ERASE, "e", day * DAY, cookie));
                    default -> {}
                }
            }
            tenant.apply(EventBatch.of(events));
            tenant.sweep(day * DAY);
            used[day] = memory.usedBytes();
        }

        assertThat(memory.pooledBytes()).isLessThan(used[lifetime] * 13 / 10);
        assertThat(tenant.slice.size(Table.FLOORS)).isEqualTo((lifetime + 1) * visitors / 40);
    }

    private boolean isInCheckpoint(String text) {
        return new String(tenant.checkpoint(), ISO_8859_1)
                .contains(new String(identifier(text).packed(), ISO_8859_1));
    }

    private static String cookie(int number) {
        return "cookie:" + new UUID(number * 0x9E3779B97F4A7C15L, number);
    }
}

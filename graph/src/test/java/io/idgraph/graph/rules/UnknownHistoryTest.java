package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an earlier edition did not record, or an erasure has removed, permits no merge and raises no floor. */
class UnknownHistoryTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final long NOW = 1_767_225_600_000L;
    private static final long HOUR = TimeUnit.HOURS.toMillis(1);
    private static final String ADA = "login:ada";
    private static final String EMAIL = "email:ada@example.com";

    private LocalTenant tenant = new LocalTenant();

    @ParameterizedTest
    @EnumSource
    void aRedeliveryChangesNothingWhateverUpgradesCameBetween(Edition atFirst) {
        for (int seed = 0; seed < 5 * SEEDS; seed++) {
            List<Event> sent = playAcrossUpgrades(atFirst, seed);
            var held = tenant.held(null, 1000);

            Collections.shuffle(sent, new Random(seed));
            for (Event event : sent) {
                assertThat(tenant.apply(event).changes())
                        .as("%s in seed %d", event, seed)
                        .isEmpty();
            }

            assertThat(tenant.repair()).as("seed %d", seed).isEmpty();
            assertThat(tenant.held(null, 1000)).as("seed %d", seed).containsExactlyInAnyOrderElementsOf(held);
        }
    }

    @Test
    void erasingOnePersonNeverJoinsTwoOthersOnSharedDevices() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            begin(PolicyChange.NONE);
            for (int user = 0; user < 8; user++) {
                tenant.apply(link(NOW, "login:" + user, "device:" + user / 2));
            }
            for (int step = 1; step < 200; step++) {
                String person =
                        (random.nextBoolean() ? "login:%d" : "email:guest%d@example.com").formatted(random.nextInt(8));
                if (random.nextInt(6) == 0) {
                    tenant.apply(event(Op.ERASE, "e" + step, NOW + step, person));
                } else {
                    tenant.apply(link(NOW + step, person, "device:" + random.nextInt(4)));
                    assertThat(tenant.resolve(person).members())
                            .as("seed %d", seed)
                            .filteredOn(member -> member.countsAs().isPerson())
                            .hasSize(1);
                }
                tenant.repair();
            }
        }
    }

    @Test
    void somebodyOfTheFirstEditionMayReturnJustAfterHerErasure() {
        begin(PolicyChange.NONE.underFirstEdition());
        Event alone = link(NOW - HOUR, ADA);
        Event fromFastClock = link(NOW + 3 * HOUR, "login:bob", "cookie:b");
        tenant.apply(link(NOW - 100 * HOUR, ADA, "cookie:a"), alone, fromFastClock);
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));

        tenant.apply(event(Op.ERASE, "e", NOW - 2 * HOUR, ADA, "login:bob"));

        assertThat(List.of(tenant.status(alone), tenant.status(fromFastClock))).containsOnly(Status.ERASED);
        assertThat(tenant.status(link(NOW + 1, ADA, "cookie:a"))).isEqualTo(Status.APPLIED);
        assertThat(tenant.resolve(ADA).size()).isEqualTo(2);
    }

    @Test
    void aSecondEmailThatTheFourthEditionOverlookedPartsTheIntroductionWhenItComesAgain() {
        begin(PolicyChange.NONE.under(Edition.FOURTH));
        String guest = "email:guest@example.com";
        tenant.apply(link(NOW, ADA, "cookie:c"), link(NOW, guest, "cookie:c"), link(NOW + 1, ADA, EMAIL, "cookie:c"));
        assertThat(tenant.repair()).isEmpty();
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 2));

        tenant.apply(flagged(Flags.CONFIRMED, NOW + 3, ADA, EMAIL, "cookie:c"));
        tenant.repair();

        assertThat(tenant.together(ADA, guest)).isFalse();
    }

    @Test
    void aLoneCookieThatAnUnsureLinkNamedBeforeTheUpgradeDoesNotExpireEarly() {
        begin(PolicyChange.NONE.underThirdEdition());
        tenant.apply(flagged(Flags.UNSURE, NOW + 7 * HOUR, "cookie:c"));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));
        tenant.home.changePolicy(PolicyChange.NONE.withExpiry(Map.of("cookie", 7)));

        tenant.sweep(NOW + 6 * 24 * HOUR);
        assertThat(tenant.resolve("cookie:c")).isNotNull();

        tenant.sweep(NOW + 9 * 24 * HOUR);
        assertThat(tenant.resolve("cookie:c")).isNull();
    }

    private List<Event> playAcrossUpgrades(Edition atFirst, int seed) {
        boolean hashed = atFirst != Edition.FIRST;
        begin(new PolicyChange(null, null, null, false, null, null)
                .withEmails(true, hashed)
                .under(atFirst));
        OldLogs log = new OldLogs(seed, hashed);
        List<Event> sent = new ArrayList<>();
        for (int step = 0; step < 160; step++) {
            sent.add(log.next());
            tenant.apply(sent.getLast());
            tenant.repair();
            if (step == 80 || step == 100) {
                long now = sent.stream().mapToLong(Event::ts).max().orElseThrow();
                tenant.home.changePolicy(PolicyChange.upgrade(now).under(step == 80 ? Edition.FOURTH : Edition.FIFTH));
                tenant.home.changePolicy(new PolicyChange(null, null, null, seed % 2 == 0, null, null));
            }
        }
        return sent;
    }

    private void begin(PolicyChange policy) {
        tenant.close();
        tenant = new LocalTenant();
        tenant.home.changePolicy(policy);
    }

    @Test
    void aUsedBrowserIntroducesNobodyAfterItsExpiry() {
        var shop = new LocalTenant();
        shop.allowIntroductions();
        shop.apply(
                link(NOW, "login:ann", "cookie:shared", "cookie:own"),
                link(NOW, "login:bob", "cookie:shared"),
                link(NOW, "cookie:unused"));
        shop.apply(event(Op.EXPIRE, "cookie", NOW + 1, "cookie:shared", "cookie:own", "cookie:unused", "login:bob"));
        assertThat(shop.resolve("cookie:shared")).isNull();
        LocalTenant later = shop.restoredCopy();

        for (String name : List.of("shared", "own", "unused")) {
            later.apply(
                    link(NOW + 2, "login:" + name, "cookie:" + name),
                    link(NOW + 2, "email:" + name + "@example.com", "cookie:" + name));
        }

        assertThat(later.together("login:shared", "email:shared@example.com")).isFalse();
        assertThat(later.together("login:own", "email:own@example.com")).isFalse();
        assertThat(later.together("login:unused", "email:unused@example.com")).isTrue();
    }
}

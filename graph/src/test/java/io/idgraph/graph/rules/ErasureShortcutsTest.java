package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a leader changes in an event, to keep values out of the log or to keep an epoch small. */
class ErasureShortcutsTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 150);
    private static final String[] TYPES = {"login", "email", "phone", "crm", "device", "cookie", "cookie"};
    private static final Op[] DECISIONS = {Op.UNLINK, Op.BLOCK, Op.UNBLOCK, Op.RELEASE, Op.RETRY};
    private static final String KIOSK = "device:kiosk";

    @Test
    void aConcealedLinkActsAsThePlainOneWould() {
        int concealed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            LocalTenant plain = withAliases();
            LocalTenant tenant = withAliases();
            List<Event> links = new ArrayList<>();
            for (int step = 0; step < 40; step++) {
                List<Event> events = new ArrayList<>();
                for (int left = 1 + random.nextInt(6); left > 0; left--) {
                    boolean resends = !links.isEmpty() && random.nextBoolean();
                    events.add(resends ? links.get(random.nextInt(links.size())) : any(random, step, 21));
                }
                events.stream().filter(event -> event.op() == Op.LINK).forEach(links::add);
                EventBatch sent = EventBatch.of(events);
                EventBatch logged = ResentValues.conceal(tenant.home, sent);
                logged.check();
                concealed += logged.isSameAs(sent) ? 0 : 1;

                Outcomes expected = plain.apply(sent).outcomes();
                Outcomes outcomes = tenant.apply(logged).outcomes();

                for (int i = 0; i < events.size(); i++) {
                    assertThat(told(outcomes, i))
                            .as(
                                    "seed %d: %s as %s",
                                    seed, events.get(i), logged.events().get(i))
                            .isEqualTo(told(expected, i));
                }
            }
            assertThat(tenant.export()).as("seed %d", seed).isEqualTo(plain.export());
        }
        assertThat(concealed).isGreaterThan(SEEDS);
    }

    @Test
    void aResentLinkLeavesNothingToPurge() {
        var tenant = new LocalTenant();
        Event hers = event(Op.LINK, "signup of ada@example.com", 1, "login:ada", "email:ada@example.com", "cookie:c");
        tenant.apply(hers, event(Op.ERASE, "e", 2, "login:ada"));

        EventBatch logged = ResentValues.conceal(tenant.home, EventBatch.of(List.of(hers)));
        tenant.apply(logged);

        assertThat(logged.events().getFirst().identifiers()).doesNotContainAnyElementsOf(hers.identifiers());
        assertThat(logged.events().getFirst().id()).startsWith("#erased:");
        assertThat(tenant.home.erasures().lastMention()).isZero();
        assertThat(tenant.export()).isEmpty();
    }

    @Test
    void aConcealedPartnerStillShowsThatAnIdentifierHasPassedOn() {
        var tenant = new LocalTenant();
        String email = "email:ada@example.com";
        String phone = "phone:+14155552671";
        tenant.apply(
                link(1, email, phone),
                new Event(Op.ERASE, "e", 2, List.of(identifier(phone)), Flags.ONLY_NAMED),
                link(3, "login:bob", email));
        EventBatch resent = EventBatch.of(List.of(LocalTenant.flagged(Flags.ASKS_FOR_STAMP, 1, email, phone)));

        Outcomes outcomes =
                tenant.apply(ResentValues.conceal(tenant.home, resent)).outcomes();

        assertThat(outcomes.stamps(0))
                .singleElement()
                .satisfies(stamp -> assertThat(stamp.profileId()).isNull());
    }

    @Test
    void aHubGoesAtOnceAndItsHeldPairsLater() {
        var tenant = new LocalTenant();
        IntStream.range(0, 1200).forEach(i -> tenant.apply(link(1, "login:u" + i, KIOSK)));

        Erasure erasure = tenant.apply(leavingPairs(event(Op.ERASE, "e", 2, KIOSK)))
                .outcomes()
                .erasure(0);

        assertThat(erasure.truncated()).isTrue();
        assertThat(erasure.heldPartners()).hasSize(Erasure.PARTNERS_LISTED_MAX).contains(identifier("login:u1"));
        assertThat(tenant.resolve(KIOSK)).isNull();
        tenant.conceal();
        assertThat(tenant.home.counts().held()).isZero();
        assertThat(tenant.remainsOf(List.of(KIOSK))).isEmpty();
    }

    @Test
    void aHubThatReturnsKeepsOnlyItsNewPairs() {
        var tenant = new LocalTenant();
        IntStream.range(0, 300).forEach(i -> tenant.apply(link(1, "login:u" + i, KIOSK)));
        tenant.apply(leavingPairs(event(Op.ERASE, "e", 2, KIOSK)));

        tenant.apply(link(3, "login:u7", KIOSK), link(3, "login:u8", KIOSK));
        tenant.conceal();

        assertThat(tenant.together("login:u7", KIOSK)).isTrue();
        assertThat(tenant.held(null, 100)).singleElement().asString().contains("login:u8");
    }

    /** Ends are erased again, return and expire while their pairs are still there. */
    @Test
    void pairsThatWereLeftBehindAreAllAccountedFor() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var random = new Random(seed);
            LocalTenant tenant = withAliases();
            int identifiers = seed % 2 == 0 ? 14 : 140;
            for (int step = 0; step < 300; step++) {
                Event event = any(random, step / 4, identifiers);
                boolean leaves = event.op() == Op.ERASE && random.nextBoolean();
                tenant.apply(leaves ? leavingPairs(event) : EventBatch.of(List.of(event)));
                if (random.nextInt(100) == 0) {
                    String hub = spell(random.nextInt(14));
                    long ts = step / 4;
                    IntStream.range(0, identifiers).forEach(i -> tenant.apply(link(ts, hub, spell(7 * i))));
                }
                if (step % 10 == 0) {
                    tenant.repair();
                }
            }
            tenant.conceal();

            long ends = tenant.export().stream()
                    .flatMap(profile -> profile.members().stream())
                    .mapToLong(member -> tenant.partners(member).held())
                    .sum();
            assertThat(ends)
                    .as("seed %d", seed)
                    .isEqualTo(2 * tenant.home.counts().held());
            assertThat(tenant.held(null, 1000))
                    .hasSize((int) tenant.home.counts().held());
            IntStream.range(0, 7 * identifiers).forEach(i -> tenant.apply(event(Op.ERASE, "last", 1000, spell(i))));
            assertThat(tenant.slice.size(Table.HELD)).as("seed %d", seed).isZero();
            assertThat(tenant.home.counts().held()).isZero();
        }
    }

    private static List<Object> told(Outcomes outcomes, int event) {
        return List.of(
                outcomes.status(event), outcomes.held(event), outcomes.erasedPlaces(event), outcomes.leftOut(event));
    }

    private static EventBatch leavingPairs(Event erasure) {
        return CrowdedErasures.mark(EventBatch.of(List.of(erasure)), 0);
    }

    private static LocalTenant withAliases() {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of("crm")));
        return tenant;
    }

    private static Event any(Random random, long now, int identifiers) {
        List<Identifier> some = random.ints(0, identifiers)
                .distinct()
                .limit(2 + random.nextInt(2))
                .mapToObj(number -> identifier(spell(number)))
                .toList();
        long ts = 1 + now + random.nextInt(4);
        String id = "e" + random.nextLong();
        return switch (random.nextInt(20)) {
            case 0, 1 ->
                new Event(
                        Op.ERASE,
                        id,
                        ts,
                        some.subList(0, 1 + random.nextInt(2)),
                        (random.nextBoolean() ? Flags.ONLY_NAMED : 0) | (random.nextInt(12) == 0 ? Flags.SUPPRESS : 0));
            case 2, 3 -> new Event(DECISIONS[random.nextInt(DECISIONS.length)], id, ts, some);
            case 4 -> new Event(Op.EXPIRE, "cookie", ts - 10, some);
            default ->
                new Event(
                        Op.LINK,
                        random.nextBoolean() ? id : null,
                        ts,
                        some,
                        random.nextInt(5) == 0 ? Flags.CONFIRMED : 0);
        };
    }

    private static String spell(int number) {
        String name = TYPES[number % TYPES.length] + ":" + number;
        return name.startsWith("email:") ? name + "@example.com" : name;
    }
}

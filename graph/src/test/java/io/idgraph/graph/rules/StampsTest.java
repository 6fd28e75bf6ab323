package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.FormerHolders;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the small worlds of {@code StampPropertiesTest} do not reach. */
class StampsTest {
    private static final String PHONE = "phone:+14155552671";
    private static final String EMAIL = "email:ann@shop.org";
    private static final long THEN = 1_700_000_000_000L;

    private LocalTenant tenant = new LocalTenant();

    @Test
    void aLinkThatPausesInALongMergeGetsItsStampAtTheEnd() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10_000));
        addBrowsers("login:ann", "a", 2_000);
        addBrowsers("email:ann@shop.org", "b", 2_000);
        var batch = EventBatch.of(List.of(flagged(Flags.ASKS_FOR_STAMP, THEN, "login:ann", "email:ann@shop.org")));

        Decided decided = Rules.decide(tenant.home, tenant.slice, batch, 0, 1);
        assertThat(tenant.home.isMidEvent()).isTrue();
        while (tenant.home.isMidEvent()) {
            decided = Rules.decide(tenant.home, tenant.slice, batch, 0, 1);
        }

        assertThat(decided.outcomes().stamps(0))
                .containsExactly(new Stamp(0, idOf("cookie:b0"), tenant.home.position()));
    }

    @Test
    void aGiantsMembersKnowTheirHolderAfterACheckpoint() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10_000));
        tenant.apply(link(THEN, "login:ann", PHONE));
        addBrowsers(PHONE, "a", 2_000);
        tenant.apply(event(Op.UNLINK, "u", THEN + 1, "login:ann", PHONE), link(THEN + 2, "login:bob", PHONE));

        tenant = tenant.restoredCopy();

        assertThat(stampOf(THEN, "cookie:a1999")).isNull();
        assertThat(stampOf(THEN + 2, "cookie:a1999")).isEqualTo(idOf("login:bob"));
    }

    @Test
    void theFirstOfManyHoldersIsNotForgotten() {
        int last = 2 * FormerHolders.PER_MEMBER_MAX;
        for (int i = 0; i < last; i++) {
            long ts = THEN + 10L * i;
            tenant.apply(link(ts, "login:u" + i, PHONE), event(Op.UNLINK, "u", ts + 1, "login:u" + i, PHONE));
        }
        tenant.apply(link(THEN + 10L * last, "login:u0", PHONE));

        assertThat(IntStream.range(1, last).mapToObj(i -> stampOf(THEN + 10L * i, PHONE)))
                .containsOnlyNulls();
        assertThat(stampOf(THEN + 10L * last, PHONE)).isEqualTo(idOf("login:u0"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            link login:ann P           | P cookie:c        | unlink login:ann P; unlink P cookie:c; link P cookie:his
            link login:ann P           | P                 | unlink login:ann P; link P cookie:his
            link login:ann card:k      | card:k cookie:c   | unlink login:ann card:k; unlink card:k cookie:c; link card:k P
            link card:k; link card:k E | card:k cookie:c   | unlink card:k E cookie:c; link card:k login:bob
            link login:bob             | card:k P          | unlink card:k P; link card:k login:bob
            link login:bob             | E P               | unlink E P; link E login:bob
            link login:bob             | card:k cookie:c   | link card:k login:bob; unlink card:k cookie:c
            link login:bob             | P cookie:c        | unlink P cookie:c; link P cookie:his
            link login:bob             | P cookie:c        | block cookie:c; link P login:bob
            link login:bob             | P cookie:c        | hold P cookie:c; link P login:bob
            link login:bob             | P cookie:c        | erase cookie:c; link P login:bob
            link cookie:other          | device:d cookie:c | erase cookie:c; link device:d login:bob
            """)
    void herResentLinkGetsNobody(String before, String hers, String after) {
        Event link = play(before, hers, after);

        assertThat(stampOf(link)).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            link login:bob; link login:ann P | P cookie:c | release login:ann login:bob; unlink login:ann login:bob
            link login:ann P                 | P cookie:c | unlink P cookie:c; link P cookie:new
            link login:ann P                 | P cookie:c | unlink login:ann P
            link E cookie:old                | E cookie:c | unlink E cookie:c; link E cookie:new
            link login:bob cookie:c          | P cookie:c | link P cookie:new
            link cookie:other                | P cookie:c | unlink P cookie:c
            """)
    void butNotIfNobodyElseHasIt(String before, String hers, String after) {
        Event link = play(before, hers, after);

        assertThat(stampOf(link)).isEqualTo(idOf(link.identifiers().getFirst().toString()));
    }

    @Test
    void aNewLinkWithABlockedPartnerKeepsItsStamp() {
        Event old = play("link P cookie:own", "P cookie:hub", "block cookie:hub");

        assertThat(stampOf(new Event(Op.LINK, null, THEN + 100, old.identifiers(), old.flags())))
                .isEqualTo(idOf(PHONE));
    }

    @Test
    void aHeldGiftCostsNoStampOfALinkFromBeforeTheUpgrade() {
        tenant = new LocalTenant(Policy.defaultOf(Edition.SIXTH));
        tenant.apply(
                link(THEN, EMAIL, "cookie:c"),
                link(THEN, "login:ann", EMAIL),
                link(THEN, "login:bob", "email:bob@shop.org"),
                link(THEN, "login:bob", EMAIL));
        tenant.home.changePolicy(PolicyChange.upgrade(THEN + 100));

        assertThat(stampOf(THEN, EMAIL)).isEqualTo(idOf("login:ann"));
    }

    @Test
    void anEarlierEditionGivesNoStamp() {
        tenant = new LocalTenant(Policy.defaultOf(Edition.SIXTH));

        Decided decided = tenant.apply(flagged(Flags.ASKS_FOR_STAMP, THEN, "login:ann"));

        assertThat(decided.outcomes().stamps(0)).isEmpty();
    }

    @Test
    void aNumberThatPassedOnBeforeTheUpgradeIsKnownByItsPairs() {
        passOnAndUpgrade();

        assertThat(stampOf(THEN, PHONE)).isNull();
        assertThat(stampOf(THEN + 2, "cookie:his")).isEqualTo(idOf("login:bob"));
        assertThat(stampOf(THEN + 4, PHONE)).isEqualTo(idOf("login:bob"));
    }

    @Test
    @ExpectedToFail(
            value = "earlier editions kept nothing that tells it from his own",
            withExceptions = AssertionError.class)
    void soIsABrowserThatWentAlongWithIt() {
        passOnAndUpgrade();

        assertThat(stampOf(THEN, "cookie:hers")).isNull();
    }

    private void passOnAndUpgrade() {
        tenant = new LocalTenant(Policy.defaultOf(Edition.SIXTH));
        tenant.apply(
                link(THEN, "login:ann", PHONE),
                link(THEN, PHONE, "cookie:hers"),
                event(Op.UNLINK, "u", THEN + 1, "login:ann", PHONE),
                link(THEN + 2, "login:bob", PHONE, "cookie:his"));
        tenant.home.changePolicy(PolicyChange.upgrade(THEN + 3));
    }

    private void addBrowsers(String holder, String prefix, int count) {
        tenant.apply(IntStream.range(0, count)
                .mapToObj(i -> link(THEN, holder, "cookie:" + prefix + i))
                .toArray(Event[]::new));
    }

    /** Applies the events, which are a millisecond apart, and returns her link. */
    private Event play(String before, String hers, String after) {
        Event link = null;
        long ts = THEN;
        for (String line : (before + "; hers " + hers + "; " + after).split("; ", -1)) {
            String[] words =
                    line.replace(" P", " " + PHONE).replace(" E", " " + EMAIL).split(" ", -1);
            String[] named = Arrays.copyOfRange(words, 1, words.length);
            ts++;
            if (words[0].equals("hers")) {
                link = flagged(Flags.ASKS_FOR_STAMP, ts, named);
                assertThat(stampOf(link)).isNotNull();
            } else {
                Op op = Op.valueOf(words[0].toUpperCase(Locale.ROOT));
                int flags = op == Op.ERASE ? Flags.ONLY_NAMED : Flags.NONE;
                tenant.apply(new Event(op, "e" + ts, ts, link(0, named).identifiers(), flags));
            }
        }
        return link;
    }

    private @Nullable String stampOf(long ts, String identifier) {
        return stampOf(flagged(Flags.ASKS_FOR_STAMP, ts, identifier));
    }

    private @Nullable String stampOf(Event link) {
        return tenant.apply(link).outcomes().stamps(0).getFirst().profileId();
    }

    private String idOf(String identifier) {
        return tenant.resolve(identifier).id();
    }
}

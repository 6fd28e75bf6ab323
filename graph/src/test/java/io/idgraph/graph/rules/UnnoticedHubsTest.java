package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.testkit.model.Identifiers;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values that strangers share, and that are not stopped in time. */
class UnnoticedHubsTest {
    private static final long START = 1_700_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void theHashOfAListedFillerIsLeftOutOfLinks() {
        String filler = "email:noemail@domain.co.uk";

        assertThat(linkFlaw(Identifiers.hashed(filler)))
                .isEqualTo(linkFlaw(filler))
                .isEqualTo(Flaw.PLACEHOLDER);
    }

    @Test
    void theHashOfAnyOtherIsBlockedAsAHub() {
        String hash = Identifiers.hashed("email:noemail@corner-shop.com");
        IntStream.range(0, 21).forEach(customer -> tenant.apply(link(START, "login:u" + customer, hash)));

        assertThat(tenant.repair()).extracting(Event::op).contains(Op.BLOCK);
    }

    /** The manual's rule: the same events are one reader whose browser forgets its cookies. */
    @Test
    void anEmailWithAFewNewCookiesADayIsTakenForAReaderUntilItIsBlocked() {
        for (int guest = 0; guest < 1500; guest++) {
            tenant.apply(link(START + guest * DAY / 8, "email:till@example.com", "cookie:guest" + guest));
        }
        assertThat(tenant.repair()).isEmpty();

        tenant.apply(LocalTenant.event(Op.BLOCK, "b", START, "email:till@example.com"));

        assertThat(tenant.together("cookie:guest0", "cookie:guest1")).isFalse();
    }

    @Test
    @ExpectedToFail(value = "a hash does not show its mailbox", withExceptions = AssertionError.class)
    void theHashOfAFillerIsLeftOutOfLinksAtAnyDomain() {
        String filler = "email:noemail@corner-shop.com";

        assertThat(linkFlaw(Identifiers.hashed(filler))).isEqualTo(linkFlaw(filler));
    }

    @Test
    @ExpectedToFail(value = "looks like one person who gathers cookies", withExceptions = AssertionError.class)
    void anEmailThatAFewStrangersADayGiveIsBlocked() {
        for (int guest = 0; guest < 1500; guest++) {
            tenant.apply(link(START + guest * DAY / 8, "email:till@example.com", "cookie:guest" + guest));
        }
        tenant.repair();

        assertThat(tenant.together("cookie:guest0", "cookie:guest1")).isFalse();
    }

    @Test
    void hashesThatWereHeldBeforeAnUpgradeCountTowardsAHub() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(1).underFirstEdition());
        tenant.home.changePolicy(new PolicyChange(null, null, null, false, null, null));
        visitKiosk(0, 10);
        tenant.home.changePolicy(PolicyChange.upgrade(START));
        tenant.home.changePolicy(new PolicyChange(1000, null, null, true, null, null));

        visitKiosk(10, 20);

        assertThat(tenant.repair()).extracting(Event::op).contains(Op.BLOCK);
    }

    @Test
    void aSlowTillKeepsItsCustomersPhonesApart() {
        for (int day = 0; day < 200; day++) {
            tenant.apply(link(START + day * DAY, "login:till", "email:guest" + day + "@example.com"));
        }
        tenant.apply(
                link(START + 200 * DAY, "login:till", "phone:+14155550163"),
                link(START + 201 * DAY, "login:till", "phone:+14155550164"));
        tenant.repair();

        assertThat(tenant.together("phone:+14155550163", "phone:+14155550164")).isFalse();
    }

    @Test
    void aStockIdNamesNoDevice() {
        assertThat(Stream.of(
                        "device:To be filled by O.E.M.",
                        "idfa:xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx",
                        "cookie:disabled"))
                .allMatch(each -> linkFlaw(each) == Flaw.PLACEHOLDER);
        assertThat(linkFlaw("login:emulator")).isNull();
    }

    @Test
    void norDoesAModelOrAPlatform() {
        assertThat(Stream.of(
                        "iPhone14,2", "iPad", "iPhone 15 Pro Max", "SM-G991B", "Pixel 8a", "Galaxy S23 Ultra", "web"))
                .allMatch(each -> linkFlaw("device:" + each) != null && linkFlaw("idfv:" + each) != null);
        assertThat(Stream.of(
                        "device:iphone-7f3a",
                        "device:ipad2",
                        "device:sm-10293847",
                        "device:web-1",
                        "login:iPhone14,2",
                        "card:SM-A1234"))
                .allMatch(each -> linkFlaw(each) == null);
    }

    @Test
    void fillersInOtherLanguagesAreLeftOut() {
        assertThat(Stream.of(
                        "email:naotem@gmail.com",
                        "email:SinCorreo@tienda.mx",
                        "email:keine@keine.de",
                        "login:Unbekannt",
                        "card:inconnu"))
                .allMatch(each -> linkFlaw(each) == Flaw.PLACEHOLDER);
        assertThat(Stream.of("email:keiner.m@web.de", "email:visitor@gmail.com", "login:visitor7", "login:gaston"))
                .allMatch(each -> linkFlaw(each) == null);
    }

    @Test
    void aLoginThatEveryVisitorGetsIsLeftOut() {
        assertThat(linkFlaw("login:visitor")).isNotNull();
    }

    @Test
    @ExpectedToFail(value = "it may be what a program prints for nobody", withExceptions = AssertionError.class)
    void aCustomerWhoIsCalledNilIsLinked() {
        assertThatCode(() -> assertThat(linkFlaw("login:nil")).isNull()).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "the first edition neither counted nor listed them", withExceptions = AssertionError.class)
    void hashesThatWereRetractedBeforeAnUpgradeCountTowardsAHub() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        visitKiosk(0, 1);
        tenant.apply(LocalTenant.event(
                Op.UNLINK, "u", START, "device:kiosk", Identifiers.hashed("email:guest0@example.com")));
        tenant.home.changePolicy(PolicyChange.upgrade(START));

        visitKiosk(1, 20);

        assertThat(tenant.repair()).extracting(Event::op).contains(Op.BLOCK);
    }

    private void visitKiosk(int first, int end) {
        IntStream.range(first, end)
                .mapToObj(i -> Identifiers.hashed("email:guest" + i + "@example.com"))
                .forEach(hash -> tenant.apply(link(START, "device:kiosk", hash)));
    }

    private static @Nullable Flaw linkFlaw(String identifier) {
        Normaliser normaliser = Normaliser.of(Policy.DEFAULT.spelling());
        normaliser.parse(identifier);
        return normaliser.strictLinkFlaw();
    }
}

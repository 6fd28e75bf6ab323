package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block of the buyer's login or email lets no gift's recipient in. */
class BlockedBuyersTest extends BlockStory {
    @Test
    void aGiftFromABlockedLoginStaysApartThoughTheLoginIsRejoinedBeforeItsEmail() {
        tenant.apply(link(1, LOGIN, EMAIL));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.apply(link(2, LOGIN, "email:friend@example.com"));

        rejoin(LOGIN);
        rejoin(EMAIL);

        assertThat(tenant.resolve(LOGIN).members()).map(Identifier::toString).containsExactlyInAnyOrder(LOGIN, EMAIL);
    }

    @Test
    void aGiftThatIsSentWhileTheOwnEmailIsBlockedStaysApart() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        send(Op.BLOCK, EMAIL);
        tenant = tenant.restoredCopy();
        tenant.apply(link(2, LOGIN, FRIEND, TABLET));

        rejoin(EMAIL);

        assertThat(tenant.resolve(FRIEND).size()).isEqualTo(1);
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {CARD, TABLET, EMAIL})
    void aGiftFromABlockedLoginDoesNotJoinWhatTheBlockCut(String own) {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, LOGIN, own));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, FRIEND, own));

        rejoin(LOGIN);

        assertThat(tenant.resolve(FRIEND).size()).isEqualTo(1);
        assertThat(tenant.together(LOGIN, own)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {PHONE, TABLET, CARD})
    void norDoesItComeBackWithSomethingNew(String fresh) {
        tenant.apply(link(1, LOGIN, EMAIL));
        send(Op.BLOCK, LOGIN, EMAIL);
        tenant.apply(link(2, LOGIN, FRIEND, fresh));

        rejoin(LOGIN);
        rejoin(EMAIL);

        assertThat(tenant.resolve(LOGIN).members()).map(Identifier::toString).containsExactlyInAnyOrder(LOGIN, EMAIL);
    }

    @Test
    void thoseWhoPassThroughABlockedPlaceholderAreWholeOnceTheyConfirmTheirEmail() {
        tenant.apply(link(1, "login:guest", "email:till@example.com"));
        send(Op.BLOCK, "login:guest", "email:till@example.com");

        tenant.apply(
                link(2, "login:guest", FRIEND, CARD), link(2, LOGIN, "email:till@example.com"), link(3, LOGIN, EMAIL));

        assertThat(tenant.together(FRIEND, CARD)).isTrue();
        assertThat(tenant.together(LOGIN, EMAIL)).isFalse();
        tenant.apply(flagged(Flags.CONFIRMED, 4, LOGIN, EMAIL));
        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
    }

    @Test
    void aCutEmailNeedsNoConfirmationButOneAfterARetractedOneDoes() {
        tenant.apply(link(1, LOGIN, EMAIL), link(1, "login:other", "email:till@example.com"));
        send(Op.BLOCK, EMAIL, "email:till@example.com");
        send(Op.UNBLOCK, EMAIL);
        send(Op.UNLINK, "login:other", "email:till@example.com");

        tenant.apply(link(9, LOGIN, EMAIL), link(9, "login:other", FRIEND));

        assertThat(tenant.together(LOGIN, EMAIL)).isTrue();
        assertThat(tenant.together("login:other", FRIEND)).isFalse();
    }

    /** From the sixth edition the plain one may be a gift that came before her own. */
    @ParameterizedTest
    @CsvSource({"FIFTH, 3", "SIXTH, 2"})
    void ofABlockedLoginsTwoEmailsTheConfirmedOneIsRejoined(Edition edition, int size) {
        tenant.home.changePolicy(PolicyChange.NONE.under(edition));
        tenant.apply(link(1, LOGIN, TABLET));
        send(Op.BLOCK, LOGIN);
        tenant.apply(link(2, LOGIN, EMAIL), flagged(Flags.CONFIRMED, 3, LOGIN, "email:work@example.com"));
        tenant.apply(link(4, LOGIN, EMAIL));

        send(Op.UNBLOCK, LOGIN);
        send(Op.RETRY, LOGIN, EMAIL);
        send(Op.RETRY, LOGIN, "email:work@example.com");

        assertThat(tenant.together(LOGIN, "email:work@example.com")).isTrue();
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(size);
    }
}

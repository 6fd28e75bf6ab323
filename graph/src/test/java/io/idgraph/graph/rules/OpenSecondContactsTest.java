package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Stories in which a customer's own contact and a stranger's compete. */
class OpenSecondContactsTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String ADA = "login:ada";
    private static final String EMAIL = "email:ada@example.com";

    private static final String FRIEND = "email:friend@example.com";
    private static final String RECIPIENTS_PHONE = "phone:+14155550102";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void anUnconfirmedSecondEmailUndoesAnIntroduction() {
        tenant.allowIntroductions();
        String guest = "email:guest@example.com";
        tenant.apply(link(NOW, ADA, "cookie:c"), link(NOW, guest, "cookie:c"), link(NOW + 1, ADA, EMAIL, "cookie:c"));
        tenant.repair();

        assertThat(tenant.together(ADA, guest)).isFalse();
    }

    @Test
    void soDoesAnUnconfirmedSecondPhone() {
        tenant.allowIntroductions();
        String guest = "email:guest@example.com";
        tenant.apply(
                link(NOW, ADA, "phone:+14155550101", "cookie:c"),
                link(NOW, guest, "cookie:c"),
                link(NOW + 1, ADA, "phone:+14155550102", "cookie:c"));
        tenant.repair();

        assertThat(tenant.together(ADA, guest)).isFalse();
    }

    @Test
    void anEmailThatWasHeldBeforeTheUpgradeKeepsItsPlace() {
        String wrong = "email:wrong@example.com";
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.apply(link(NOW, ADA, wrong), link(NOW, ADA, EMAIL));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 1));

        tenant.apply(event(Op.UNLINK, "u", NOW + 2, ADA, wrong), link(NOW + 3, ADA, FRIEND));

        assertThat(tenant.together(ADA, FRIEND)).isFalse();
    }

    @Test
    void aRecipientOfTwoGiftsFromBeforeTheUpgradeStaysOut() {
        long later = NOW + Duration.ofDays(2).toMillis();
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FIFTH));
        tenant.apply(
                link(NOW, ADA, EMAIL),
                link(NOW, "login:bob", FRIEND),
                link(NOW, ADA, FRIEND),
                link(later, ADA, FRIEND));
        tenant.home.changePolicy(PolicyChange.upgrade(later));

        tenant.apply(event(Op.UNLINK, "u", later, "login:bob", FRIEND));
        tenant.repair();

        assertThat(tenant.together(ADA, FRIEND)).isFalse();
        tenant.apply(link(later + 1, ADA, FRIEND));
        assertThat(tenant.together(ADA, FRIEND)).isFalse();
        tenant.apply(LocalTenant.flagged(Flags.CONFIRMED, later, ADA, FRIEND));
        assertThat(tenant.together(ADA, FRIEND)).isTrue();
    }

    @Test
    void aRecipientStaysOutWhileHerOwnEmailIsAnothersToo() {
        tenant.apply(
                link(NOW, "login:cy", EMAIL),
                link(NOW, "login:bob", FRIEND),
                link(NOW, ADA, EMAIL),
                link(NOW, ADA, FRIEND));

        tenant.apply(event(Op.BLOCK, "b", NOW + 1, "login:bob"));
        tenant.repair();

        assertThat(tenant.together(ADA, FRIEND)).isFalse();
    }

    @Test
    void aSecondPhoneIsHeldThoughHerFirstEmailBringsIt() {
        String second = "phone:+14155550102";
        tenant.apply(link(NOW, ADA, "phone:+14155550101"), link(NOW, EMAIL, second), link(NOW + 1, ADA, EMAIL));
        tenant.repair();

        assertThat(tenant.together(ADA, second)).isFalse();
    }

    @Test
    void aCardBringsNoRecipientsPhoneWhileHersIsAnothers() {
        checkCardWithRecipientsPhone();
    }

    @Test
    void norOneThatAThirdLoginHasNamed() {
        tenant.apply(link(NOW, "login:cy", "phone:+14155550103"), link(NOW, "login:cy", RECIPIENTS_PHONE));

        checkCardWithRecipientsPhone();
    }

    @Test
    void norOneThatSheHadNamedInARevertedLink() {
        tenant.apply(
                link(NOW - 2, ADA, RECIPIENTS_PHONE), event(Op.UNLINK, "revert-new-1", NOW - 1, ADA, RECIPIENTS_PHONE));

        checkCardWithRecipientsPhone();
    }

    private void checkCardWithRecipientsPhone() {
        String shared = "phone:+14155550101";
        tenant.apply(link(NOW, "login:bob", shared), link(NOW, ADA, shared), link(NOW, "card:1", RECIPIENTS_PHONE));

        tenant.apply(link(NOW + 1, ADA, "card:1"));

        assertThat(tenant.together(ADA, RECIPIENTS_PHONE)).isFalse();
    }
}

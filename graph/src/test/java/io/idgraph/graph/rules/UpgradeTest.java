package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Status;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tenant that an earlier release made, before and after the entry that puts it under the current rules. */
class UpgradeTest {
    private static final long UPGRADE = 1_000;
    private static final String EMAIL_HASH = Identifiers.hashed("email:eve@example.com");
    private static final String PHONE_HASH = Identifiers.hashed("phone:+14155550163");
    private static final String PHONE = "phone:+14155550100";

    private final LocalTenant tenant = new LocalTenant();

    @BeforeEach
    void createAsTheFirstReleasesDid() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
    }

    @Test
    void theNewRulesBeginAtTheEntryAndNoProfileChanges() {
        tenant.apply(link(1, "login:a", "ga_client_id:1"), link(1, "login:a", Identifiers.hashed("email:a@b.cd")));
        assertThat(tenant.status(link(2, EMAIL_HASH, "ga_client_id:1"))).isEqualTo(Status.APPLIED);
        List<ProfileView> before = tenant.export();

        upgrade();

        assertThat(tenant.export()).isEqualTo(before);
        assertThat(tenant.status(link(3, Identifiers.hashed("email:c@b.cd"), "ga_client_id:1")))
                .isEqualTo(Status.HELD);
        assertThat(tenant.home.policy().confirmEmails()).isFalse();
        assertThat(tenant.home.changePolicy(PolicyChange.upgrade(UPGRADE + 1))).isFalse();
        assertThat(tenant.home.changePolicy(PolicyChange.NONE.withEmails(null, true)))
                .isFalse();
    }

    @Test
    void retractionsOfTypesThatNowRankDifferentlyStillCount() {
        tenant.apply(link(1, PHONE, EMAIL_HASH), event(Op.UNLINK, "u", 2, PHONE, EMAIL_HASH));

        upgrade();

        assertThat(tenant.status(link(1, PHONE, EMAIL_HASH))).isEqualTo(Status.STALE);
        assertThat(tenant.status(link(3, PHONE, EMAIL_HASH))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(event(Op.UNLINK, "u", 2, PHONE, EMAIL_HASH))).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void anIdThatAHashedPhoneOwnedPassesToTheLogin() {
        tenant.apply(link(1, PHONE_HASH), link(2, PHONE_HASH, "login:a"));
        String id = tenant.resolve("login:a").id();

        upgrade();
        tenant.apply(event(Op.UNLINK, "u", 3, PHONE_HASH, "login:a"));

        assertThat(tenant.read(reads -> reads.profile(id, true)).profile()).isEqualTo(tenant.resolve("login:a"));
    }

    @Test
    void whatWasStoredBeforeWasSeenADayAfterTheUpgrade() {
        long dayAfter = UPGRADE + Event.AHEAD_MILLIS_MAX;
        tenant.apply(link(1, "login:a", "cookie:old", "cookie:back"));

        upgrade();
        tenant.apply(link(dayAfter + 5, "login:a", "cookie:back"), link(7, "login:a", "cookie:new"));

        assertThat(List.of("cookie:old", "cookie:back", "cookie:new"))
                .map((String text) -> tenant.seen(text))
                .containsExactly(dayAfter, dayAfter + 5, 7L);
    }

    @Test
    void anUpgradeThatAnEarlierReleaseLoggedLeadsToThatReleasesRules() {
        ByteWriter logged = new ByteWriter().add(PolicyChange.upgrade(UPGRADE).underSecondEdition()::writeTo);
        tenant.home.changePolicy(PolicyChange.read(new ByteReader(logged.toBytes())));
        assertThat(tenant.restoredCopy().home.policy())
                .extracting(Policy::edition, Policy::upgradedAt, Policy::editionSince)
                .containsExactly(Edition.SECOND, UPGRADE, UPGRADE);

        assertThat(tenant.home.changePolicy(PolicyChange.upgrade(UPGRADE + 5))).isTrue();

        assertThat(tenant.restoredCopy().home.policy())
                .extracting(Policy::edition, Policy::upgradedAt, Policy::editionSince)
                .containsExactly(Edition.CURRENT, UPGRADE, UPGRADE + 5);
    }

    private void upgrade() {
        assertThat(tenant.home.changePolicy(PolicyChange.upgrade(UPGRADE))).isTrue();
    }
}

package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the sixth edition left, under the seventh. */
class SeventhEditionUpgradeTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String ADA = "login:ada";
    private static final String BOB = "login:bob";
    private static final String ZOE = "login:zoe";
    private static final String EMAIL = "email:ada@example.com";
    private static final String PHONE = "phone:+14155550101";

    private final LocalTenant tenant = new LocalTenant(Policy.defaultOf(Edition.SIXTH));

    @Test
    void theUpgradeChangesNoProfileAndAnIdThenFollowsTheNewOwner() {
        tenant.home.changePolicy(
                new PolicyChange(null, null, List.of("household"), null, null, null).under(Edition.SIXTH));
        tenant.apply(link(NOW, "household:h"), link(NOW, EMAIL, "household:h"));
        List<ProfileView> before = tenant.export();

        upgrade();
        assertThat(tenant.export()).isEqualTo(before);

        tenant.apply(event(Op.UNLINK, "u", NOW + 2, EMAIL, "household:h"));
        String id = before.getFirst().id();
        assertThat(tenant.resolve(EMAIL).id()).isEqualTo(id);
        assertThat(tenant.read(reads -> reads.profile(id, true)).profile()).isEqualTo(tenant.resolve(EMAIL));
    }

    @ParameterizedTest
    @ValueSource(strings = {EMAIL, PHONE})
    void aLoginThatWasBlockedBeforeKeepsItsClaim(String contact) {
        tenant.apply(link(NOW, ADA, contact), event(Op.BLOCK, "b", NOW, ADA));
        upgrade();

        tenant.apply(link(NOW + 2, BOB, contact), event(Op.UNBLOCK, "u", NOW + 3, ADA));
        tenant.repair();

        assertThat(tenant.together(ADA, contact)).isTrue();
    }

    @Test
    void aPairThatWasHeldBeforeComesAheadOfThoseInLine() {
        holdAdasEmailAndUpgrade();
        tenant.apply(link(NOW + 2, BOB, EMAIL), link(NOW + 3, ADA, EMAIL));

        tenant.apply(event(Op.UNLINK, "u", NOW + 4, ZOE, EMAIL));
        tenant.repair();

        assertThat(tenant.together(ADA, EMAIL)).isTrue();
    }

    @Test
    void itKeepsANewGiverOutOnceALinkHasNamedItAgain() {
        holdAdasEmailAndUpgrade();
        tenant.apply(link(NOW + 2, ADA, EMAIL));

        assertThat(goesToANewGiver()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "the email does not know which of its held pairs were gifts",
            withExceptions = AssertionError.class)
    void andBefore() {
        holdAdasEmailAndUpgrade();

        assertThat(goesToANewGiver()).isFalse();
    }

    private boolean goesToANewGiver() {
        var erasure = new Event(Op.ERASE, "e", NOW + 3, link(0, ZOE).identifiers(), Flags.ONLY_NAMED);
        tenant.apply(erasure, link(NOW + 4, BOB, EMAIL));
        return tenant.together(BOB, EMAIL);
    }

    private void holdAdasEmailAndUpgrade() {
        tenant.apply(link(NOW, ZOE, EMAIL), link(NOW, ADA, EMAIL));
        upgrade();
    }

    private void upgrade() {
        assertThat(tenant.home.edition()).isEqualTo(Edition.SIXTH);
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 1));
        assertThat(tenant.home.edition()).isEqualTo(Edition.SEVENTH);
    }
}

package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Status;
import io.idgraph.testkit.model.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An address and its own hash are one email for the limits, whether or not they are one identifier. */
class EmailSpellingsTest {
    private static final String ADDRESS = "email:ida@example.com";
    private static final String HASH = Identifiers.hashed(ADDRESS);
    private static final String OTHER = "email:other@example.com";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void anUpgradedTenantJoinsAnAddressAndItsHashButNotAStrangers() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        tenant.home.changePolicy(PolicyChange.upgrade(1));
        tenant.apply(asSpelt("login:ida", ADDRESS, "cookie:laptop"), asSpelt(HASH, "cookie:phone"));

        assertThat(tenant.status(asSpelt("login:ida", "cookie:phone"))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(asSpelt(Identifiers.hashed(OTHER), "cookie:laptop")))
                .isEqualTo(Status.HELD);
    }

    @Test
    void theHashNeedsNoConfirmationAndTakesNoPlace() {
        tenant.home.changePolicy(
                new PolicyChange(null, Map.of("email", 2), null, null, null, null).withEmails(true, false));
        tenant.apply(asSpelt("login:ida", ADDRESS));

        assertThat(tenant.status(asSpelt("login:ida", HASH))).isEqualTo(Status.APPLIED);
        assertThat(tenant.apply(asSpelt("login:ida", OTHER)).outcomes().held(0))
                .extracting(HeldPair::reason)
                .containsExactly(HoldReason.UNCONFIRMED);
    }

    @Test
    void repairKnowsThisToo() {
        tenant.home.changePolicy(PolicyChange.NONE.withEmails(false, false));
        tenant.apply(asSpelt("login:ida", ADDRESS), asSpelt(HASH, "cookie:phone"), asSpelt("login:other", HASH));
        tenant.apply(asSpelt("login:ida", "cookie:phone"), event(Op.UNLINK, "u", 1, "login:other", HASH));

        tenant.repair();

        assertThat(tenant.together("login:ida", HASH)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPolicyThatNamesTheHashesTypeTreatsBothSpellingsAlike(boolean hashed) {
        String one = hashed ? HASH : ADDRESS;
        tenant.home.changePolicy(new PolicyChange(
                null, Map.of("email_sha256", 1, "login", 2), List.of("email_sha256"), null, null, null));
        tenant.apply(link(1, "login:ida", one));

        assertThat(Stream.of(
                        flagged(Flags.CONFIRMED, 1, "login:ida", hashed ? Identifiers.hashed(OTHER) : OTHER),
                        link(1, "login:other", one)))
                .flatMap(link -> tenant.apply(link).outcomes().held(0))
                .extracting(HeldPair::reason)
                .containsExactly(HoldReason.TYPE_LIMIT, HoldReason.SHARED);
    }

    private static Event asSpelt(String... identifiers) {
        return new Event(
                Op.LINK, null, 1, Stream.of(identifiers).map(Identifier::of).toList());
    }
}

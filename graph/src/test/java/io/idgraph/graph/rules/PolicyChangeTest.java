package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyChangeTest {
    @Test
    void anUpgradedTenantKeepsItsIntroductions() {
        Policy upgraded = PolicyChange.upgrade(1).applyTo(Policy.defaultOf(Edition.FIFTH));

        assertThat(upgraded.edition()).isEqualTo(Edition.CURRENT);
        assertThat(upgraded.weakJoins()).isEqualTo(WeakJoins.FIRST);
    }

    @Test
    void changesOnlyWhatItNames() {
        Map<String, Integer> limits = new HashMap<>(Map.of(" CRM", 2));
        limits.put("phone", null);
        ByteWriter out = new ByteWriter();
        new PolicyChange(null, limits, null, false, "us", null).writeTo(out);

        Policy changed = PolicyChange.read(new ByteReader(out.toBytes())).applyTo(Policy.DEFAULT);

        assertThat(changed)
                .isEqualTo(new Policy(
                        1000,
                        Map.of("login", 1, "email", 5, "crm", 2),
                        Policy.DEFAULT.weakTypes(),
                        false,
                        "US",
                        1,
                        true,
                        true,
                        Edition.CURRENT,
                        0,
                        0,
                        0,
                        0,
                        0,
                        0,
                        WeakJoins.NONE,
                        Map.of(),
                        168,
                        List.of()));
    }

    @Test
    void aBadValueIsRefusedByName() {
        assertRefused("max_profile_size", () -> new PolicyChange(250_001, null, null, null, null, null));
        assertRefused("limits.email", () -> new PolicyChange(null, Map.of("email", 0), null, null, null, null));
        assertRefused("weak_types", () -> new PolicyChange(null, null, List.of("9x"), null, null, null));
        assertRefused("phone_region", () -> region("Atlantis"));
        assertRefused("partitions", () -> new PolicyChange(null, null, null, null, null, 0));
    }

    @Test
    void thePhoneRegionIsFixedByTheFirstIdentifier() {
        LocalTenant tenant = new LocalTenant();
        assertThat(tenant.home.changePolicy(region("GB"))).isTrue();
        tenant.apply(LocalTenant.link(1, "cookie:c"));

        assertThat(tenant.home.changePolicy(region("US"))).isFalse();
        assertThat(tenant.home.changePolicy(region(PolicyChange.NO_REGION))).isFalse();
        assertThat(tenant.home.position()).isEqualTo(2);
        assertThat(tenant.home.changePolicy(region("GB"))).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"BLOCK", "UNLINK"})
    void thePhoneRegionIsFixedByABlockOrARetractionUnlessAnEarlierReleaseChangedIt(Op op) {
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(region("AT"));
        tenant.apply(LocalTenant.event(op, "e", 1, "phone:+436621234567", "cookie:c"));

        assertThat(tenant.home.changePolicy(region("DE"))).isFalse();
        assertThat(tenant.home.changePolicy(region("DE").underSecondEdition())).isTrue();
    }

    private static PolicyChange region(String region) {
        return new PolicyChange(null, null, null, null, region, null);
    }

    private static void assertRefused(String field, Supplier<PolicyChange> change) {
        assertThatIllegalArgumentException().isThrownBy(change::get).withMessageContaining(field);
    }
}

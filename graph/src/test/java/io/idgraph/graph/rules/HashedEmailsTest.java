package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashedEmailsTest {
    private static final String ADDRESS = "email:ada@example.com";
    private static final String HASH = "email_sha256:b5fc85e55755f9e0d030a10ab4429b6b2944855f9a0d60077fe832becbc41d72";

    private final LocalTenant tenant = new LocalTenant();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "B5FC85E55755F9E0D030A10AB4429B6B2944855F9A0D60077FE832BECBC41D72",
                "tfyF5VdV+eDQMKEKtEKbaylEhV+aDWAHf+gyvsvEHXI=",
                "tfyF5VdV-eDQMKEKtEKbaylEhV-aDWAHf-gyvsvEHXI"
            })
    void everySpellingOfTheDigestIsTheSameEmailButOnlyUnderThePolicy(String digest) {
        Identifier unified = Normaliser.of(new Normalisation(null, true)).parse("email_sha256:" + digest);
        Identifier apart = Normaliser.of(new Normalisation(null, false)).parse("email_sha256:" + digest);

        assertThat(unified)
                .hasToString(HASH)
                .isEqualTo(LocalTenant.identifier(ADDRESS).canonical());
        assertThat(apart).hasToString(digest.length() == 64 ? HASH : "email_sha256:" + digest);
    }

    @Test
    void theChangeThatBringsTheAddressRemovesTheHash() {
        tenant.apply(link(1, HASH, "cookie:c"));
        String id = tenant.resolve(ADDRESS).id();

        Change change = Changes.decode(
                        tenant.keys, tenant.apply(link(1, ADDRESS, "cookie:c")).changes())
                .getFirst();

        assertThat(change.kind()).isEqualTo(Change.Kind.GROWN);
        assertThat(change.moved()).isEqualTo(Map.of(LocalTenant.identifier(ADDRESS), id));
        assertThat(change.removed()).containsExactly(Identifier.of(HASH));
    }

    /** Far more people than the cache of digests has room for. */
    @Test
    void aRepeatOfAPlainEmailTakesNoDigest() {
        Event[] visits = IntStream.range(0, 40_000)
                .mapToObj(i -> link(1, "login:" + i, "email:p" + i + "@example.com"))
                .toArray(Event[]::new);
        tenant.apply(visits);
        long before = HashedEmails.digestsTaken();

        tenant.apply(visits);

        assertThat(before).isGreaterThanOrEqualTo(visits.length);
        assertThat(HashedEmails.digestsTaken()).isEqualTo(before);
    }

    @Test
    void thePolicyIsFixedOnceAnEmailMayHaveBeenNamed() {
        PolicyChange off = PolicyChange.NONE.withEmails(null, false);
        assertThat(tenant.home.objectionTo(off)).isNull();

        tenant.apply(event(Op.BLOCK, "b", 1, ADDRESS));

        assertThat(tenant.home.objectionTo(off)).contains("hashed_emails");
    }
}

package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.rules.LocalTenant;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An access request is owed all that is kept on a person. */
class LargeSubjectTest {
    @Test
    void itListsEveryLinkUpToItsLimit() {
        assertListsAll(ProfileLinks.LINKS_MAX);
    }

    @Test
    @ExpectedToFail(value = "the answer has no second page", withExceptions = AssertionError.class)
    void andBeyondIt() {
        assertListsAll(ProfileLinks.LINKS_MAX + 1);
    }

    private static void assertListsAll(int links) {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2 * links));
        for (int i = 0; i < links; i++) {
            tenant.apply(link(1, "login:ada", "cookie:" + i));
        }

        int listed = tenant.read(reads -> reads.subject(Identifier.of("login:ada")))
                .links()
                .size();

        assertThat(listed).isEqualTo(links);
    }
}

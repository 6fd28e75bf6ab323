package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.event;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.table.Fingerprint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockedListingTest {
    private final LocalTenant tenant = new LocalTenant();

    @Test
    void anErasedIdentifierIsShownAsBlockedUntilItsUnblock() {
        Identifier ada = Identifier.of("login:ada");
        tenant.apply(event(Op.ERASE, "e", 1, "login:ada"), event(Op.BLOCK, "b", 2, "login:ada"));

        assertThat(tenant.read(reads -> reads.held(ada, null, 1)).blocked()).isTrue();
        assertThat(tenant.read(reads -> reads.subject(ada)).blocked()).containsExactly(ada);
        assertThat(tenant.remainsOf(List.of("login:ada"))).isEmpty();

        tenant.apply(event(Op.UNBLOCK, "u", 3, "login:ada"));

        assertThat(tenant.read(reads -> reads.held(ada, null, 1)).blocked()).isFalse();
        assertThat(listed(10)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 1000})
    void eachBlockIsListedOnceAmongManyFloors(int pageSize) {
        List<Identifier> expected = new ArrayList<>();
        for (int i = 0; i < 40_000; i++) {
            String text = "login:" + i;
            boolean isErased = i % 10_000 != 0;
            if (i % 2_000 == 0) {
                tenant.apply(event(Op.BLOCK, "b", 1, text));
                Identifier named = Identifier.of(text);
                expected.add(isErased ? Fingerprint.of(tenant.keys, named).asIdentifier() : named);
            }
            if (isErased) {
                tenant.apply(event(Op.ERASE, "e", 2, text));
            }
        }

        assertThat(listed(pageSize)).containsExactlyInAnyOrderElementsOf(expected);
    }

    private List<Identifier> listed(int pageSize) {
        List<Identifier> all = new ArrayList<>();
        for (String next = ""; next != null; ) {
            String cursor = next;
            BlockedPage page = tenant.read(reads -> reads.blocked(cursor, pageSize));
            assertThat(page.blocked()).hasSizeLessThanOrEqualTo(pageSize);
            all.addAll(page.blocked());
            next = page.cursor();
        }
        return all;
    }
}

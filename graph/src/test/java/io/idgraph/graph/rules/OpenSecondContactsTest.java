package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults whose first fixes were undone, since they gave a customer her gift's recipient. */
class OpenSecondContactsTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String ADA = "login:ada";
    private static final String EMAIL = "email:ada@example.com";

    private final LocalTenant tenant = new LocalTenant();

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "it looks like a gift's: journal/bugs/introduction-outlived-second-email.md")
    void anUnconfirmedSecondEmailUndoesAnIntroduction() {
        String guest = "email:guest@example.com";
        tenant.apply(link(NOW, ADA, "cookie:c"), link(NOW, guest, "cookie:c"), link(NOW + 1, ADA, EMAIL, "cookie:c"));
        tenant.repair();

        assertThat(tenant.together(ADA, guest)).isFalse();
    }

    @Test
    void aSecondPhoneIsHeldThoughHerFirstEmailBringsIt() {
        String second = "phone:+14155550102";
        tenant.apply(link(NOW, ADA, "phone:+14155550101"), link(NOW, EMAIL, second), link(NOW + 1, ADA, EMAIL));
        tenant.repair();

        assertThat(tenant.together(ADA, second)).isFalse();
    }
}

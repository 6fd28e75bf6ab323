package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class ErasureCommandsTest {
    private static final long SEEN = 1_700_000_000_000L;

    @Test
    void theCommandSaysWhatItLeftAndWhatItMissed() {
        Tenant tenant = SharedCluster.newTenant("erasing", Map.of());
        tenant.send(List.of(
                Event.link(SEEN, "login:ada", "email:ada@example.com"), Event.block("b", "email:ada@example.com")));

        assertThat(run("subject -t erasing login:ada").succeeded().out()).contains("email:ada@example.com");
        Run mistyped = run("erase -t erasing email:aba@example.com");
        Run blocked = run("erase -t erasing --suppress email:ada@example.com").succeeded();

        assertThat(mistyped.exitCode()).isOne();
        assertThat(mistyped.err()).contains("Nothing was removed");
        assertThat(blocked.out()).contains("login:ada");
        long soon = System.currentTimeMillis() + 3_600_000;
        assertThat(tenant.send(List.of(Event.link(soon, "email:ada@example.com")))
                        .getFirst()
                        .status())
                .isEqualTo(Result.Status.ERASED);
        run("unsuppress -t erasing email:ada@example.com").succeeded();
        tenant.send(List.of(Event.link(soon + 1, "email:ada@example.com")));
        assertThat(tenant.subject("email:ada@example.com").orElseThrow().blocked())
                .containsExactly("email:ada@example.com");
    }

    @Test
    void aProfileOfTwoLoginsGoesOnlyWhenConfirmed() {
        Tenant tenant = SharedCluster.newTenant("merged", Map.of());
        tenant.send(List.of(Event.release("r", "login:ada", "login:bob", "cookie:c")));

        assertThat(run("erase -t merged login:ada").err()).contains("several people", "--yes");
        assertThat(tenant.send(List.of(Event.erase("y", "login:ada")))
                        .getFirst()
                        .reason())
                .isEqualTo("several_people");
        assertThat(tenant.send(List.of(Event.erase("x", "cookie:c").onlyNamed()))
                        .getFirst()
                        .removed())
                .isOne();
        run("erase -t merged --yes login:ada").succeeded();

        assertThat(tenant.subject("login:bob")).isEmpty();
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }

    @Test
    void theAuditSaysWhoErased() {
        SharedCluster.newTenant("audited", Map.of()).send(List.of(Event.link(1, "login:ada", "cookie:adas")));

        Run.onSharedCluster("erase -t audited login:ada --id ticket-7 --yes --actor grace".split(" "))
                .succeeded();

        assertThat(SharedCluster.client()
                        .audit("audited", Instant.EPOCH, null, null)
                        .entries())
                .map(entry -> entry.action() + " " + entry.status() + " " + entry.actor())
                .startsWith("putTenant ok null")
                .endsWith("erase ok grace");
        assertThat(Run.onSharedCluster("audit -t audited --from 2025-01-01T00:00:00+01:00".split(" "))
                        .succeeded()
                        .out())
                .contains("\"action\":\"erase\"")
                .doesNotContain("login", "ticket");
    }
}

package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The name {@code shop} passes to another tenant before any attempt of a call has been made. */
class PinnedTenantTest {
    private static final List<Event> LINK = List.of(Event.link(1, "cookie:c"));
    private static final String DELETED = "{\"error\":\"tenant_deleted\",\"tenant\":\"shop\",\"deletion\":9}";

    @AutoClose
    private final FakeNode node = new FakeNode();

    private final IdgraphClient client = node.client().build();
    private final Tenant shop = client.tenant("shop");
    private final List<Call> ofSuccessor = new CopyOnWriteArrayList<>();
    private volatile Reply description = Reply.ok("{'tenant_id':'first'}");
    private volatile boolean isRemade;

    PinnedTenantTest() {
        node.behaviour = this::answer;
        node.isAskedTheTime = true;
    }

    @Test
    void aPinnedLookupFails() {
        Tenant pinned = shop.pinned();
        isRemade = true;

        failsAndSparesTheSuccessor(() -> pinned.resolve("cookie:c"));
    }

    @Test
    void soDoesAWriteWithAKeyThatMayNotRead() {
        description = Reply.error(403, "forbidden");
        Tenant pinned = shop.pinned();
        isRemade = true;

        failsAndSparesTheSuccessor(() -> pinned.send(LINK));
    }

    @Test
    void andAnyChangeThatWaitedForTheClusterMeanwhile() {
        shop.send(LINK);
        remakeDuringAnOutage();

        failsAndSparesTheSuccessor(() -> shop.setQuota(new Quota(null, null, 1L)));
    }

    @Test
    void andEventsThatDid() {
        shop.send(LINK);
        // The number is used without asking for a second, and a writer that hears it again is not idle.
        Deadline.in(Duration.ofMillis(1_001)).await();
        client.writer().hearDeletions();
        remakeDuringAnOutage();

        failsAndSparesTheSuccessor(() -> shop.send(LINK));
    }

    @Test
    void butAClientThatWasIdleMeansTheTenantThatItFinds() {
        shop.send(LINK);
        Deadline.in(Duration.ofMillis(2_001)).await();
        remakeDuringAnOutage();

        shop.send(LINK);

        assertThat(ofSuccessor).hasSize(1);
    }

    private void remakeDuringAnOutage() {
        node.behaviour = call -> {
            node.behaviour = this::answer;
            isRemade = true;
            return new Reply(503, "{\"error\":\"unavailable\"}", "1", false);
        };
    }

    private void failsAndSparesTheSuccessor(Runnable call) {
        assertThatExceptionOfType(IdgraphException.class)
                .isThrownBy(call::run)
                .matches(failure -> failure.status() == 410);
        assertThat(ofSuccessor).isEmpty();
    }

    private Reply answer(Call call) {
        if (call.target().equals(NodeTime.REQUEST.target())) {
            return Reply.ok(isRemade ? "{'last_deletion':9}" : "{'last_deletion':5}");
        } else if (!isRemade) {
            return call.body().isEmpty() ? description : Reply.applied(call);
        } else if (call.target().contains("tenant_id=first")) {
            return Reply.error(410, "tenant_deleted");
        } else if (call.target().contains("last_deletion=5")) {
            return new Reply(410, DELETED, "0", false);
        }
        ofSuccessor.add(call);
        return Reply.applied(call);
    }
}

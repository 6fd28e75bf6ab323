package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first attempt leaves doubt, and the name then passes to another tenant. Each case waits for that attempt to expire. */
@Tag("long")
class RemadeNameTest {
    private static final String NUMBERED = "{'last_deletion':5}";
    private static final String DELETED = "{\"error\":\"tenant_deleted\",\"tenant\":\"shop\",\"deletion\":9}";

    @AutoClose
    private final FakeNode node = new FakeNode();

    private final IdgraphClient client = node.client().build();
    private final Tenant shop = client.tenant("shop");
    private final List<String> changed = new CopyOnWriteArrayList<>();
    private volatile Reply description = Reply.ok("{'tenant_id':'first'}");
    private volatile Reply ownKey = Reply.ok(NUMBERED);

    RemadeNameTest() {
        node.behaviour = this::answer;
        node.isAskedTheTime = true;
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBERED, "{}"})
    void aRepeatedDeletionSparesTheSuccessor(String told) {
        ownKey = Reply.ok(told);

        failsAndSparesTheSuccessor(410, () -> shop.delete("shop"));
    }

    @Test
    void oneWithNeitherNumberNorIdIsNotRepeated() {
        description = Reply.error(503, "set_aside");
        ownKey = Reply.ok("{}");

        failsAndSparesTheSuccessor(503, () -> shop.delete("shop"));
    }

    @Test
    void aPinnedTenantsPolicySparesItEvenThere() {
        ownKey = Reply.ok("{}");

        failsAndSparesTheSuccessor(
                410, () -> shop.pinned().call(Request.of("PUT").withJson(Map.of())));
    }

    @Test
    void soDoItsEvents() {
        ownKey = Reply.ok("{}");

        failsAndSparesTheSuccessor(410, () -> shop.pinned().send(List.of(Event.link(1, "cookie:c"))));
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBERED, "{}"})
    void soDoesAnyPolicy(String told) {
        ownKey = Reply.ok(told);

        failsAndSparesTheSuccessor(410, () -> shop.expireAfter("cookie", 30, false));
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBERED, "{}"})
    void andAQuota(String told) {
        ownKey = Reply.ok(told);

        failsAndSparesTheSuccessor(410, () -> shop.setQuota(new Quota(null, null, 1L)));
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBERED, "{}"})
    void andANewKey(String told) {
        ownKey = Reply.ok(told);

        failsAndSparesTheSuccessor(410, () -> shop.keys().create("admin", ""));
    }

    @Test
    void evenIfTheNodeAskedHasYetToHearThatDeletionsHaveNumbers() {
        node.behaviour = call -> {
            Reply reply = answer(call);
            ownKey = Reply.ok("{}");
            return reply;
        };

        failsAndSparesTheSuccessor(410, () -> shop.setQuota(new Quota(null, null, 1L)));
    }

    @Test
    void aTenantThatCannotBeReadStillTakesAPolicy() {
        node.isAskedTheTime = false;
        node.behaviour = call -> call.body().isEmpty() ? Reply.error(503, "unavailable") : Reply.ok("{'home':7}");

        assertThat(shop.call(Request.of("PUT").withJson(Map.of("auto_repair", false)))
                        .path("home")
                        .asInt())
                .isEqualTo(7);
    }

    @Test
    void aNewKeyOfOneThatCannotBeReadSparesTheSuccessor() {
        description = Reply.error(503, "set_aside");

        failsAndSparesTheSuccessor(410, () -> shop.keys().create("admin", ""));
    }

    @Test
    void aWritersEventsSpareIt() {
        failsAndSparesTheSuccessor(410, () -> {
            try (var writer = shop.writer()) {
                var unused = writer.add(Event.link(1, "cookie:c"));
            }
        });
    }

    @Test
    void soDoThoseOfAWriterForManyTenants() {
        failsAndSparesTheSuccessor(410, () -> {
            try (var writer = client.writer()) {
                var unused = writer.add("shop", Event.link(1, "cookie:c"));
            }
        });
    }

    private void failsAndSparesTheSuccessor(int status, Runnable call) {
        assertThatExceptionOfType(IdgraphException.class)
                .isThrownBy(call::run)
                .matches(failure -> failure.status() == status);
        assertThat(changed).containsExactly("first");
    }

    private Reply answer(Call call) {
        if (call.target().equals(NodeTime.REQUEST.target())) {
            return ownKey;
        } else if (call.target().equals("/v1/tenants/shop") && call.body().isEmpty()) {
            return description;
        } else if (changed.isEmpty()) {
            changed.add("first");
            ownKey = Reply.ok(ownKey.body().replace('5', '9'));
            return Reply.error(503, "unavailable");
        } else if (call.target().contains("tenant_id=first")) {
            return Reply.error(410, "tenant_deleted");
        } else if (call.target().contains("last_deletion=5")) {
            return new Reply(410, DELETED, "0", false);
        }
        changed.add("second");
        return Reply.ok("{}");
    }
}

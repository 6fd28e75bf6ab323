package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.idgraph.client.FakeNode.Call;
import io.idgraph.client.FakeNode.Reply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A creation works, but its answer leaves doubt. */
class RetriedCreationTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    private final Tenant shop = node.client().build().tenant("shop");
    private final List<Call> creations = new CopyOnWriteArrayList<>();

    @Test
    @ExpectedToFail(value = "nothing in the request lets a node know a repeat", withExceptions = AssertionError.class)
    void aKeyIsMadeOnce() {
        node.behaviour = call -> call.body().isEmpty() ? Reply.ok("{'tenant_id':'first'}") : create(call);

        assertCreatesOnce(() -> shop.keys().create("write", "checkout"));
    }

    @Test
    @ExpectedToFail(value = "a new tenant has no ID that the repeat could name", withExceptions = AssertionError.class)
    void aTenantThatWasDeletedMeanwhileIsNotMadeAgain() {
        node.behaviour = call -> call.body().isEmpty() ? Reply.error(404, "unknown_tenant") : create(call);

        assertCreatesOnce(() -> shop.put(Map.of("auto_repair", false)));
    }

    /** The call may succeed, or report its doubt. */
    private void assertCreatesOnce(Runnable call) {
        var unused = catchThrowableOfType(IdgraphException.class, call::run);

        assertThat(creations).hasSize(1);
    }

    private Reply create(Call call) {
        creations.add(call);
        return creations.size() == 1 ? Reply.error(503, "unavailable") : Reply.ok("{}");
    }
}

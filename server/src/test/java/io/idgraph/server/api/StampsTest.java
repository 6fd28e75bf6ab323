package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code profiles=true}, on a whole tenant and a spread one. The node is given no way to look anything up. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class StampsTest extends StampFixture {
    StampsTest(int partitions) throws IOException {
        super(partitions);
    }

    @Test
    void theStrongestIsChosenByThePolicyAndNamedAsItWasSpelled() {
        changePolicy(new PolicyChange(null, null, List.of("phone", "device", "cookie", "household"), null, null, null)
                .withAliasTypes(List.of("legacy")));
        List<List<String>> strongestLast = List.of(
                List.of("cookie:tab", "login:bob"),
                List.of("crm:7", "email:ada@x.io", "login:bob"),
                List.of(PHONE, "EMAIL:Ada@X.io"),
                List.of("crm:7", "email:ada@x.io"),
                List.of("household:h", "crm:7"),
                List.of("household:h", PHONE),
                List.of("device:d1", PHONE),
                List.of("idfa:6d92078a-8246-4ba4-ae5b-76104861e7dc", PHONE),
                List.of("legacy:1", "cookie:c1"),
                List.of("email:nonsense", "email:none@none.com", "cookie:c1"));

        for (List<String> named : strongestLast) {
            assertStampedFor(named.getLast(), named.toArray(String[]::new));
        }
        assertStampedFor("cookie:c1", "cookie:c1", "device:d1");
        assertStampedFor("login:zoe", "login:zoe", "login:bob");
    }

    @Test
    void whatFollowsInTheSameRequestDoesNotShow() {
        send(link("login:ann", "cookie:c"));
        String hers = profileOf("login:ann").id();

        List<String> ids = idsOf(
                link("cookie:c"),
                op("unlink", "login:ann", "cookie:c"),
                link("cookie:c"),
                link("login:bob", "cookie:c"));

        assertThat(ids.getFirst()).isEqualTo(hers);
        assertThat(ids.get(2)).isNotNull().isNotEqualTo(hers);
        assertThat(ids.getLast()).isEqualTo(profileOf("login:bob").id());
    }

    @Test
    void herResentLinksGetNobodyOnceHerNumberAndItsBrowserAreHis() {
        String[] hers = {link("login:ann", PHONE), link(PHONE, "cookie:c"), link(PHONE), link("cookie:c")};
        send(hers);
        String late = link(PHONE, "cookie:new");
        send(op("unlink", "login:ann", PHONE));
        assertThat(idsOf(hers[2])).as("while it is nobody's").containsExactly(idOf(PHONE));
        String[] his = {link("login:bob", PHONE), link(PHONE), link("cookie:c")};
        send(his);
        send(link(PHONE, "cookie:c"));

        assertThat(idsOf(hers)).containsExactly(idOf("login:ann"), null, null, null);
        assertThat(idsOf(late)).containsOnlyNulls();
        assertThat(idsOf(his)).containsOnly(idOf("login:bob"));
    }

    @Test
    void soIfOneKeepsOnlyItsId() {
        String hers = link(PHONE);
        send(link("login:ann", PHONE), hers, op("unlink", "login:ann", PHONE), link("login:bob", PHONE));

        assertThat(idsOf(hers.replaceFirst("ts:\\d+", "ts:" + time.addAndGet(1_000))))
                .containsOnlyNulls();
    }

    @Test
    void soAfterHolds() {
        String hers = link(PHONE, "cookie:c");
        send(link("login:ann", PHONE), hers, op("hold", "login:ann", PHONE), op("hold", PHONE, "cookie:c"));
        send(op("release", "login:bob", PHONE));

        assertThat(idsOf(hers)).containsOnlyNulls();
    }

    @Test
    void soIfHeCameBeforeSheLeft() {
        String hers = link(PHONE);
        send(link("login:bob"), link("login:ann", PHONE), hers);
        send(op("release", "login:bob", PHONE), op("unlink", "login:ann", PHONE));

        assertThat(idsOf(hers)).containsOnlyNulls();
    }

    @Test
    void soIfOnlyHerBrowserToldOfHer() {
        String hers = link(PHONE, "cookie:c");
        send(hers, op("unlink", PHONE, "cookie:c"), link("login:bob", PHONE));

        assertThat(idsOf(hers)).containsOnlyNulls();
    }

    @Test
    void whatStaysHersKeepsItsStamps() {
        send(link("login:ann", PHONE));
        String[] hers = {link("cookie:c"), link(EMAIL, "cookie:c"), link(PHONE, "cookie:d"), link("cookie:c")};
        send(hers);
        send(link("login:ann", EMAIL, PHONE), link("login:bob", "cookie:c"), op("unlink", PHONE, "cookie:d"));
        send(op("unlink", EMAIL, "cookie:c"), link("login:ann", "cookie:c"));

        assertThat(idsOf(hers)).containsOnly(idOf("login:ann"));
    }

    @Test
    void eachCountsAsALookup() {
        var lookups = new AtomicInteger();
        node.returns.put("lookupCounter", (IntConsumer) lookups::addAndGet);

        idsOf(link("login:ann", PHONE), op("block", "cookie:c"), link("cookie:d"));

        assertThat(lookups).hasValue(2);
    }

    @Test
    void aKeyThatIsRevokedWhileItsWriteWaitsGetsNone() {
        node.knowKeysOfEachScope();
        node.answer("write", given -> {
            node.answer("cachedKey", _ -> null);
            node.answer("key", _ -> failedFuture(new ServiceException(Failure.NOT_FOUND, "revoked")));
            return simulate(() -> service.write(tenant, "", (EventBatch) given[2]));
        });

        JsonNode result = node.client("enrich")
                .post("/v1/tenants/t/events?profiles=true", "[" + link("login:ann") + "]")
                .ok()
                .at("/results/0");

        assertThat(result.fieldNames()).toIterable().containsExactly("status", "position");
    }

    private void assertStampedFor(String strongest, String... named) {
        JsonNode result = resultsOf(link(named)).get(0);

        assertThat(result.get("profile_of").textValue()).isEqualTo(strongest);
        assertThat(result.get("profile_id").textValue()).isEqualTo(idOf(strongest));
        assertThat(result.get("version").asLong())
                .isEqualTo(profileOf(strongest).version());
    }

    private String idOf(String identifier) {
        return profileOf(identifier).id();
    }

    private List<@Nullable String> idsOf(String... events) {
        List<@Nullable String> ids = new ArrayList<>();
        JsonNode results = resultsOf(events);
        for (int i = 0; i < events.length; i++) {
            assertThat(results.get(i).has("profile_id")).isEqualTo(events[i].contains("'link'"));
            ids.add(results.get(i).path("profile_id").textValue());
        }
        return ids;
    }

    private JsonNode resultsOf(String... events) {
        return client.post("/v1/tenants/t/events?profiles=true", "[" + String.join(",", events) + "]")
                .ok()
                .get("results");
    }
}

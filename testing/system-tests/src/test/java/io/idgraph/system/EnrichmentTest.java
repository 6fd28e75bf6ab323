package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Keys;
import io.idgraph.client.LookupOptions;
import io.idgraph.client.Members;
import io.idgraph.client.Profile;
import io.idgraph.client.Quota;
import io.idgraph.client.Request;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class EnrichmentTest {
    private static final long SEEN = 1_700_000_000_000L;

    @Test
    void eachSavedLinkGetsTheProfileOfTheFirstAmongEqualIdentifiers() {
        Tenant tenant = SharedCluster.newTenant("enriched", Map.of("partitions", 3));
        tenant.send(List.of(Event.link(SEEN, "login:gone"), Event.erase("e", "login:gone")));
        IdgraphClient client = SharedCluster.clientWith(tenant.keys().create("enrich", ""));
        Tenant sender = client.tenant("enriched");
        List<Result> results = sender.sendWithProfiles(List.of(
                Event.unlink("u", "login:a", "login:b"),
                Event.link(SEEN, "login:b", "login:a"),
                Event.link(SEEN, "nonsense", "login:a", "login:b"),
                Event.link(SEEN, "login:gone")));

        Profile a = sender.resolve("login:a").orElseThrow();
        assertThat(results.getFirst().reason()).isEqualTo("forbidden_op");
        assertThat(results).map(Result::profileId).containsExactly(null, idOf(sender, "login:b"), a.profileId(), null);
        assertThat(results.get(2).version()).isEqualTo(a.version());
        assertThat(results.getLast().status()).isEqualTo(Result.Status.SAVED);
        assertThatThrownBy(() -> sender.profile(a.profileId(), true)).hasMessageContaining("may not see members");
        assertThatThrownBy(() -> sender.log(0, 1)).hasMessageContaining("may not make this call");
        assertThat(sender.sendWithProfiles(IntStream.range(0, 2_500)
                        .mapToObj(i -> Event.link(SEEN, "cookie:c" + i))
                        .toList()))
                .map(Result::profileId)
                .doesNotContainNull()
                .doesNotHaveDuplicates();
        assertThat(Run.onSharedCluster("link", "-t", "enriched", "--profiles", "login:a")
                        .out())
                .contains(a.profileId());
    }

    @Test
    void whoeverSignsInOnASharedBrowserNeverGetsItsOwnersProfile() {
        Tenant tenant = SharedCluster.newTenant("enriched-tablet", Map.of());
        tenant.send(List.of(
                Event.link(SEEN, "login:amy", "cookie:tab"),
                Event.link(SEEN, "login:gone"),
                Event.erase("e", "login:gone")));

        List<Result> results = tenant.sendWithProfiles(
                List.of(Event.link(SEEN, "cookie:tab", "login:bob"), Event.link(SEEN, "cookie:tab", "login:gone")));

        assertThat(results).map(Result::profileOf).containsExactly("login:bob", "login:gone");
        assertThat(results)
                .map(Result::profileId)
                .containsExactly(idOf(tenant, "login:bob"), null)
                .doesNotContain(idOf(tenant, "login:amy"));
    }

    @Test
    void anErasedPersonsRedeliveredLinkNeverGetsTheProfileOfHerNumbersNextHolder() {
        Tenant tenant = SharedCluster.newTenant("enriched-recycled", Map.of());
        Event hers = Event.link(SEEN, "phone:+14155552671", "cookie:c");
        tenant.send(List.of(hers, Event.erase("e", "cookie:c")));
        tenant.send(List.of(Event.link(System.currentTimeMillis() + 10_000, "login:bob", "phone:+14155552671")));
        assertThat(idOf(tenant, "phone:+14155552671")).isEqualTo(idOf(tenant, "login:bob"));

        Result again = tenant.sendWithProfiles(List.of(hers)).getFirst();

        assertThat(again.status()).isEqualTo(Result.Status.ERASED);
        assertThat(again.profileId()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norIfItsOtherIdentifierStillCounts(int partitions) {
        Tenant tenant = SharedCluster.newTenant("enriched-partly-" + partitions, Map.of("partitions", partitions));
        String phone = "phone:+14155552671";
        tenant.send(List.of(Event.link(SEEN, phone, "cookie:c"), Event.erase("e", "cookie:c")));
        tenant.send(List.of(Event.link(System.currentTimeMillis() + 10_000, "login:bob", phone)));

        List<Result> late = tenant.sendWithProfiles(
                List.of(Event.link(SEEN, "cookie:tablet", phone), Event.link(SEEN, "device:other", "cookie:c")));

        assertThat(late).extracting(Result::status).containsOnly(Result.Status.APPLIED);
        assertThat(late).extracting(Result::profileId).containsExactly(null, idOf(tenant, "device:other"));
    }

    /** The log has an event's identifiers sorted, and not as they were named. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void amongEqualsOnlyTheFirstNamedDecidesThat(int partitions) {
        Tenant tenant = SharedCluster.newTenant("enriched-equals-" + partitions, Map.of("partitions", partitions));
        tenant.send(List.of(Event.link(SEEN, "login:ann", "cookie:m"), Event.erase("e", "login:ann")));
        tenant.send(List.of(Event.link(System.currentTimeMillis() + 10_000, "login:bob", "cookie:m")));

        List<Result> late = tenant.sendWithProfiles(List.of(
                Event.link(SEEN, "cookie:m", "cookie:a"),
                Event.link(SEEN, "cookie:m", "cookie:z"),
                Event.link(SEEN, "cookie:a", "cookie:m"),
                Event.link(SEEN, "cookie:z", "cookie:m")));

        assertThat(late)
                .extracting(Result::profileId)
                .containsExactly(null, null, idOf(tenant, "cookie:a"), idOf(tenant, "cookie:z"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void herErasureAndHisLinkInTheSameRequestShowOnlyWhenItIsSentAgain(int partitions) {
        Tenant tenant = SharedCluster.newTenant("enriched-at-once-" + partitions, Map.of("partitions", partitions));
        String phone = "phone:+14155552671";
        List<Event> events = List.of(
                Event.link(SEEN, "login:eve"),
                Event.link(SEEN, phone, "cookie:c"),
                Event.erase("e", "cookie:c"),
                Event.link(System.currentTimeMillis() + 10_000, "login:bob", phone));

        List<Result> first = tenant.sendWithProfiles(events);
        List<Result> again = tenant.sendWithProfiles(events);

        String hers = first.get(1).profileId();
        assertThat(hers).isNotNull().isNotEqualTo(idOf(tenant, "login:bob"));
        assertThat(first)
                .extracting(Result::profileId)
                .containsExactly(idOf(tenant, "login:eve"), hers, null, idOf(tenant, "login:bob"));
        assertThat(again)
                .extracting(Result::profileId)
                .containsExactly(idOf(tenant, "login:eve"), null, null, idOf(tenant, "login:bob"));
    }

    @Test
    void overTheLookupQuotaALinkIsSavedWithoutItsProfileAndIsNoInternalError() throws Exception {
        Tenant tenant = SharedCluster.newTenant("enriched-over-quota", Map.of());
        tenant.setQuota(new Quota(null, 1L, null));
        List<String> before = internalErrors();

        List<Event> links = IntStream.range(0, 12)
                .mapToObj(i -> Event.link(SEEN, "login:u" + i))
                .toList();
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            results.addAll(tenant.sendWithProfiles(links));
            Thread.sleep(200); // Until the node asks the bucket again, so that the refusal comes late.
        }

        assertThat(results).anyMatch(result -> result.profileId() == null);
        assertThat(tenant.info().identifiers()).isEqualTo(links.size());
        assertThat(internalErrors()).isNotEmpty().isEqualTo(before);
    }

    private static List<String> internalErrors() throws IOException {
        List<String> counts = new ArrayList<>();
        for (int node = 0; node < 3; node++) {
            URLConnection scrape = SharedCluster.cluster()
                    .url(node)
                    .resolve("/metrics")
                    .toURL()
                    .openConnection();
            scrape.setRequestProperty(
                    "Authorization", "Bearer " + SharedCluster.cluster().adminKey());
            try (InputStream page = scrape.getInputStream()) {
                new String(page.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("idgraph_internal_errors"))
                        .forEach(counts::add);
            }
        }
        return counts;
    }

    @Test
    void aWriteKeyMayNotAskAndSavesNothing() {
        Tenant tenant = SharedCluster.newTenant("unenriched", Map.of());
        IdgraphClient client = SharedCluster.clientWith(tenant.keys().create("write", ""));
        assertThatThrownBy(() -> client.tenant("unenriched").sendWithProfiles(List.of(Event.link(SEEN, "login:a"))))
                .hasMessageContaining("scope write");
        assertThatThrownBy(() -> sendAcross(client, List.of("unenriched"), "login:a"))
                .hasMessageContaining("scope write");
        assertThat(tenant.info().identifiers()).isZero();
    }

    /** The nodes know the tenants only in the later calls. */
    @Test
    void aCallForManyTenantsGetsEachOnesOwnProfiles() {
        List<String> names = List.of("enriched-a", "no-such-tenant", "enriched-b", "enriched-a");
        Tenant a = SharedCluster.newTenant("enriched-a", Map.of());
        Tenant b = SharedCluster.newTenant("enriched-b", Map.of("partitions", 2));
        Keys.Key key = SharedCluster.client().keys().create("enrich", "");
        IdgraphClient client = SharedCluster.clientWith(key);
        for (int call = 0; call < 8; call++) {
            String cookie = "cookie:c" + call + "-";
            assertThat(sendAcross(client, names, cookie).findValuesAsText("profile_id"))
                    .containsExactly(idOf(a, cookie + 0), idOf(b, cookie + 2), idOf(a, cookie + 3));
        }
        SharedCluster.client().keys().revoke(key.keyId());
    }

    private static JsonNode sendAcross(IdgraphClient client, List<String> tenants, String prefix) {
        return client.call(Request.of("POST", "v1", "events")
                .with("profiles", true)
                .withJson(IntStream.range(0, tenants.size())
                        .mapToObj(i -> Map.of("tenant", tenants.get(i), "ts", SEEN, "identifiers", List.of(prefix + i)))
                        .toList()));
    }

    private static String idOf(Tenant tenant, String identifier) {
        return tenant.call(Request.get("resolve").with("identifier", identifier))
                .path("profile_id")
                .asText();
    }

    @Test
    void aBiddersKeyListsItsTypesThroughTheClientAndTheCommand() {
        Tenant tenant = SharedCluster.newTenant("bidding", Map.of("partitions", 3));
        tenant.send(List.of(
                Event.link(SEEN, "login:amy", "email:amy@shop.org", "device:old"),
                Event.link(SEEN + 3_600_000, "login:amy", "device:new")));
        Keys.Key key = tenant.keys().createWithTypes("resolve", "", List.of("device"));
        Tenant bidder = SharedCluster.clientWith(key).tenant("bidding");
        LookupOptions usual = LookupOptions.DEFAULT;

        Profile amy =
                bidder.resolve("device:old", Members.ALL.limitedTo(1), usual).orElseThrow();

        assertThat(amy.identifiers()).containsExactly("device:new");
        assertThat(bidder.profile(amy.profileId(), Members.ofTypes("device"), usual)
                        .identifiers())
                .hasSize(2);
        assertThatThrownBy(() -> bidder.resolve("device:old", Members.ofTypes("email"), usual))
                .hasMessageContaining("only members of the types");
        assertThat(bidder.resolveStrongest(List.of("device:old", "login:amy"), Members.NONE, usual)
                        .matched())
                .isEqualTo("login:amy");
        assertThat(bidder.resolveStrongest(List.of("device:old", "login:new"), Members.NONE, usual)
                        .profile())
                .isNull();
        for (String command : List.of(
                "resolve -t bidding login:amy",
                "resolve -t bidding login:amy --pick strongest",
                "profile -t bidding " + amy.profileId(),
                "resolve-across bidding/login:amy")) {
            assertThat(Run.onSharedCluster((command + " --types device,phone --limit 1").split(" "))
                            .succeeded()
                            .out())
                    .contains("device:new")
                    .doesNotContain("device:old", "email");
        }
        Run.onSharedCluster("keys create -t bidding --scope enrich --types device,idfa".split(" "))
                .succeeded();
        assertThat(tenant.keys().list())
                .map(Keys.Key::types)
                .containsExactly(List.of("device"), List.of("device", "idfa"));
    }
}

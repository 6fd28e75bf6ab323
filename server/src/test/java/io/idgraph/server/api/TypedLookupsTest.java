package io.idgraph.server.api;

import static io.idgraph.server.TestClient.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups that list some of a profile's members, the keys that may list no others, and the pick of one profile. */
@ExtendWith(TestCluster.Shared.class)
class TypedLookupsTest {
    private static final long SEEN = 1_700_000_000_000L;
    private static final long HOUR = 3_600_000;
    private static final String ADDRESS = "email:ada@gmail.com";

    private final TestCluster cluster;
    private final TestClient admin;
    private String tenant = "";
    private long position;

    TypedLookupsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false", "3, false"})
    void everyLookupListsOnlyTheTypesAskedFor(int partitions, boolean hashedEmails) throws Exception {
        makeAda("{partitions:%d, hashed_emails:%s}".formatted(partitions, hashedEmails));
        link(0, "login:ada", hashOf("ada@gmail.com"));
        link(0, "login:ada", hashOf("work@gmail.com"));

        assertThat(members("device", null)).containsExactlyInAnyOrder("device:d1", "device:d2", "device:d3");
        assertThat(members("email", null)).containsExactly(ADDRESS);
        assertThat(members("email_sha256,card", null))
                .containsExactlyInAnyOrder(hashOf("ada@gmail.com"), hashOf("work@gmail.com"), "card:k1");
        assertThat(members("email,email_sha256", null)).hasSize(3);
        assertThat(members("phone", null)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "1, 100", "3, 100", "1, 1500", "3, 1500"})
    void aLimitKeepsTheLatestOfEachType(int partitions, int cookies) {
        makeAda("{partitions:%d, max_profile_size:5000}".formatted(partitions));
        if (cookies > 0) {
            send(IntStream.range(0, cookies)
                    .mapToObj(i -> event(-1 - (i + 7) % cookies, "login:ada", "cookie:old" + i))
                    .collect(Collectors.joining(",")));
        }

        assertThat(members("device", 2)).containsExactly("device:d2", "device:d3");
        link(9, "login:ada", "device:d1");
        assertThat(members("device,card", 1)).containsExactly("device:d1", "card:k1");
        assertThat(members("cookie", 1)).isEqualTo(cookies == 0 ? List.of() : List.of("cookie:old" + (cookies - 7)));
        assertThat(members(null, 1)).hasSize(cookies == 0 ? 4 : 5).contains("device:d1", ADDRESS);
    }

    @ParameterizedTest
    @CsvSource({"resolve, 1", "enrich, 1", "resolve, 3", "enrich, 3"})
    void aKeyForDevicesGetsNoEmailByAnyCall(String scope, int partitions) throws Exception {
        makeAda("{partitions:" + partitions + "}");
        TestClient bidder = keyWith(scope, "['device']");
        String id = bidder.get(tenant + "/resolve?identifier=device:d1")
                .ok()
                .get("profile_id")
                .asText();
        String lookup = "lookups:[{tenant:'" + name() + "', identifier:'device:d1', at_least:0}]";
        String event = "{tenant:'" + name() + "', ts:1, identifiers:['login:bob','device:d1']}";
        List<String> said = new ArrayList<>();

        admin.get("/v1/openapi.json").ok().get("paths").forEachEntry((template, methods) -> {
            String path = template.replace(Route.TENANT, tenant)
                    .replace("{key}", bidder.key())
                    .replaceAll("\\{\\w+}", id);
            methods.forEachEntry((method, operation) -> {
                if (operation.get("x-keys").toString().contains("none")) {
                    return;
                }
                for (String query : method.equals("get")
                        ? List.of("", "members=true", "limit=9", "types=email", "types=device,email_sha256", "types=")
                        : List.of("", "profiles=true")) {
                    for (String more : List.of("", "&identifier=device:d1", "&identifier=device:d1&at_least=0")) {
                        for (String body : method.equals("get")
                                ? List.of("")
                                : List.of(
                                        "[" + event + "]",
                                        "{identifiers:['device:d1'], members:true, at_least:0}",
                                        "{identifiers:['device:d1'], limit:9, pick:'strongest'}",
                                        "{identifiers:['device:d1'], types:['device'], types:null, members:true}",
                                        "{" + lookup + ", members:true}",
                                        "{" + lookup + ", types:['email']}")) {
                            said.add(bidder.send(method.toUpperCase(Locale.ROOT), path + "?" + query + more, body)
                                    .body());
                        }
                    }
                }
            });
        });

        assertThat(String.join("\n", said))
                .contains("device:d3")
                .doesNotContain("gmail", hashOf("ada@gmail.com").substring(13), "login:ada", "card:k1");
        bidder.get(tenant + "/resolve?identifier=device:d1&types=device,email").fails(403, "forbidden");
        bidder.post("/v1/resolve", "{" + lookup + ", types:['email_sha256']}").fails(403, "forbidden");
        bidder.get(tenant + "/export").fails(403, "forbidden");
        assertThat(bidder.get(tenant + "/profiles/" + id + "?members=true").ok().get("identifiers"))
                .hasSize(3);
        assertThat(bidder.get("/v1/key").ok().get("types")).isEqualTo(json("['device']"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theTablesAnswerAsTheLoopDoes(int partitions) {
        makeAda("{partitions:" + partitions + "}");
        link(4, "login:ada", "device:\\\\ \" é 🙂");
        TestClient bidder = keyWith("resolve", "['device','email_sha256']");
        String fields = "identifiers:['card:k1'], limit:2, at_least:" + position;
        List<Supplier<TestClient.Reply>> lookups = List.of(
                () -> bidder.get(tenant + "/resolve?identifier=card:k1&members=true&at_least=" + position),
                () -> bidder.get(tenant + "/resolve?identifier=card:k1&types=device%2Cemail_sha256&limit=2&at_least=0"),
                () -> bidder.post(tenant + "/resolve", "{" + fields + "}"),
                () -> bidder.post(tenant + "/resolve", "{" + fields + ", pick:'strongest'}"));
        String id = admin.get(tenant + "/resolve?identifier=card:k1")
                .ok()
                .get("profile_id")
                .asText();

        for (int kind = 0; kind < lookups.size(); kind++) {
            Supplier<TestClient.Reply> lookup = lookups.get(kind);
            JsonNode byTheLoop = bidder.get(tenant + "/profiles/" + id + (kind == 0 ? "?members=true" : "?limit=2"))
                    .ok()
                    .get("identifiers");
            assertThat(byTheLoop).map(JsonNode::asText).contains("device:\\ \" é 🙂");
            TestCluster.await(() -> {
                String before = answeredFromTables();
                // Only a request with the same key as its connection's last is tried there.
                for (int i = 0; i < 4; i++) {
                    assertThat(lookup.get().ok().findValue("identifiers")).isEqualTo(byTheLoop);
                }
                return !answeredFromTables().equals(before);
            });
        }
    }

    private String answeredFromTables() {
        return admin.get("/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith("idgraph_lookups_local") && line.contains("answered"))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aKeyWithoutTypesGetsNoMembersByTheNewFieldsEither() {
        makeAda("{}");
        TestClient holder = cluster.client(cluster.newKey(tenant, "resolve"));

        for (String query : List.of("types=device", "limit=1", "types=device&members=false&at_least=0")) {
            holder.get(tenant + "/resolve?identifier=device:d1&" + query).fails(403, "forbidden");
        }
    }

    @Test
    void aRequestIdGivesAnotherKeyForOtherTypes() {
        tenant = cluster.newTenant("{}");
        String body = "{scope:'resolve', request_id:'" + UUID.randomUUID() + "', types:%s}";

        assertThat(List.of("['device']", "['device']", "['email']", "null").stream()
                        .map(types -> admin.post(tenant + "/keys", body.formatted(types))
                                .ok()
                                .get("key"))
                        .distinct())
                .hasSize(3);
        assertThat(admin.get(tenant + "/keys").ok().findValues("types"))
                .containsExactly(json("['device']"), json("['email']"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "types:[]",
                "types:'device'",
                "types:['Device']",
                "types:['']",
                "types:[1]",
                "limit:0",
                "limit:1.5",
                "pick:'first'",
                "pick:true"
            })
    void badFieldsAreNamed(String field) {
        tenant = cluster.newTenant("{}");
        String name = field.substring(0, field.indexOf(':'));

        assertThat(admin.post(tenant + "/resolve", "{identifiers:[], " + field + "}")
                        .fails(400, "malformed")
                        .toString())
                .contains(name + " must");
        admin.post(tenant + "/keys", "{scope:'resolve', " + field + "}").fails(400, "malformed");
    }

    @Test
    void soAreBadParametersAndScopes() {
        tenant = cluster.newTenant("{}");

        for (String query : List.of("types=device,", "types=a:b", "limit=0", "limit=x")) {
            admin.get(tenant + "/resolve?identifier=login:a&at_least=0&" + query)
                    .fails(400, "malformed");
        }
        admin.post(tenant + "/keys", "{scope:'read', types:['device']}").fails(400, "malformed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'device:d1', 'EMAIL: Ada@Gmail.com'          | EMAIL: Ada@Gmail.com | false
            'device:d1', 'login:bob'                     | login:bob            | true
            'device:d1', 'login:new'                     |                      | false
            'device:d1', 'cookie:bobs', 'login:new'      |                      | true
            'email:new@gmail.com', 'card:k1'             | card:k1              | false
            'cookie:new', 'cookie:bobs', 'device:d1'     | cookie:bobs          | true
            'login:undefined', 'nonsense', 'device:d1'   | device:d1            | false
            'cookie:new'                                 |                      | false
            """)
    void theStrongestKnownIdentifierIsPickedUnlessAnUnknownOneIsStronger(
            String given, String matched, boolean conflict) {
        for (int partitions : List.of(1, 3)) {
            makeAda("{partitions:" + partitions + "}");
            link(0, "login:bob", "cookie:bobs");
            JsonNode all = admin.post(tenant + "/resolve", "{identifiers:['" + matched + "']}")
                    .ok();

            for (String more : List.of("", ", at_least:" + position, ", at_least:" + position, ", types:['login']")) {
                JsonNode picked = admin.post(
                                tenant + "/resolve", "{identifiers:[" + given + "], pick:'strongest'" + more + "}")
                        .ok();

                assertThat(picked.fieldNames()).toIterable().containsExactly("as_of", "profile", "matched", "conflict");
                assertThat(picked.get("matched").textValue()).isEqualTo(matched);
                assertThat(picked.at("/profile/profile_id")).isEqualTo(all.at("/profiles/0/profile_id"));
                assertThat(picked.get("conflict").booleanValue()).isEqualTo(conflict);
            }
        }
    }

    private void makeAda(String policy) {
        tenant = cluster.newTenant(policy);
        send(String.join(
                ",",
                event(0, "login:ada", ADDRESS, "card:k1"),
                event(1, "login:ada", "device:d1"),
                event(3, "login:ada", "device:d2"),
                event(2, "login:ada", "device:d3")));
    }

    /** What every way of asking agrees on. Each asks twice, since the first call prepares a faster way. */
    private List<String> members(String types, Integer limit) {
        String query = (types == null ? "" : "&types=" + types) + (limit == null ? "" : "&limit=" + limit);
        String fields =
                "types:" + (types == null ? null : "['" + types.replace(",", "','") + "']") + ", limit:" + limit;
        JsonNode whole = admin.get(tenant + "/resolve?identifier=login:ada").ok();
        List<JsonNode> answers = new ArrayList<>();
        for (TestClient node : cluster.adminOfEachNode()) {
            for (Long least : new Long[] {position, position, null, null}) {
                String atLeast = least == null ? "" : "&at_least=" + least;
                String lookup = "{tenant:'" + name() + "', identifier:'login:ada', at_least:" + least + "}";
                answers.add(node.get(tenant + "/resolve?identifier=device:d1" + query + atLeast)
                        .ok());
                answers.add(node.get(tenant + "/profiles/"
                                + whole.get("profile_id").asText() + "?members=false" + query + atLeast)
                        .ok());
                answers.add(node.post(
                                tenant + "/resolve",
                                "{identifiers:['login:no','card:k1'], at_least:" + least + ", " + fields + "}")
                        .ok()
                        .at("/profiles/1"));
                answers.add(node.post("/v1/resolve", "{lookups:[" + lookup + "], " + fields + "}")
                        .ok()
                        .at("/profiles/0"));
            }
        }
        assertThat(answers).extracting(answer -> answer.get("size")).containsOnly(whole.get("size"));
        JsonNode listed = answers.getFirst().get("identifiers");
        assertThat(answers).extracting(answer -> answer.get("identifiers")).containsOnly(listed);
        return listed.valueStream().map(JsonNode::asText).toList();
    }

    private TestClient keyWith(String scope, String types) {
        return cluster.client(admin.post(tenant + "/keys", "{scope:'" + scope + "', types:" + types + "}")
                .ok()
                .get("key")
                .asText());
    }

    private String name() {
        return tenant.substring(tenant.lastIndexOf('/') + 1);
    }

    private void link(int hour, String... identifiers) {
        send(event(hour, identifiers));
    }

    private void send(String events) {
        JsonNode results = admin.post(tenant + "/events", "[" + events + "]").ok();
        assertThat(results.findValuesAsText("status")).containsOnly("applied");
        position = results.findValues("position").getLast().asLong();
    }

    private static String event(int hour, String... identifiers) {
        return "{ts:%d, confirmed:true, identifiers:['%s']}"
                .formatted(SEEN + hour * HOUR, String.join("','", identifiers));
    }

    private static String hashOf(String address) throws NoSuchAlgorithmException {
        return "email_sha256:"
                + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(address.getBytes(UTF_8)));
    }
}

package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Profile;
import io.idgraph.client.Tenant;
import io.idgraph.testkit.model.Flag;
import io.idgraph.testkit.traffic.TinyWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the code of docs/recipes.md on real nodes. */
@Tag("long")
@ExtendWith(SharedCluster.class)
class RecipesTest {
    private static final long TS = 1_767_225_600_000L;

    @Test
    void thePageShowsTheCodeThatIsTested() throws IOException {
        Path sources = Path.of("src/test/java/io/idgraph/system");
        String code = Files.readString(sources.resolve("Recipes.java"))
                + Files.readString(sources.resolve("WarehouseMirror.java"));
        var blocks = Pattern.compile("```(?:java|sql)\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(Path.of("../docs/recipes.md")));

        assertThat(blocks.results())
                .isNotEmpty()
                .allSatisfy(block -> assertThat(code).containsIgnoringWhitespaces(block.group(1)));
    }

    @Test
    void thePageAfterALoginKnowsTheCustomerEvenOnASharedBrowser() throws IOException {
        Tenant tenant = SharedCluster.newTenant("recipe-login", Map.of("partitions", 3));
        Tenant otherServer = SharedCluster.cluster().client().tenant("recipe-login");

        long ada = Recipes.logIn(tenant, TS, "login:ada", "cookie:shared");
        assertThat(Recipes.nextPage(otherServer, "login:ada", ada))
                .map(Profile::size)
                .hasValue(2);
        long bob = Recipes.logIn(tenant, TS, "login:bob", "cookie:shared");
        assertThat(Recipes.nextPage(otherServer, "login:bob", bob))
                .map(Profile::size)
                .hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aMirrorKnowsWhereEveryIdLeadsAfterMergesSplitsAndErasures(int partitions) throws SQLException {
        Tenant tenant = SharedCluster.newTenant("recipe-mirror-" + partitions, Map.of("partitions", partitions));
        var world = TinyWorld.forgetful(partitions, 0, 40, TS);
        try (var database = DriverManager.getConnection("jdbc:h2:mem:")) {
            var mirror = new WarehouseMirror(tenant, database);
            mirror.sql(WarehouseMirror.TABLES);
            churn(tenant, world);
            long position = mirror.load();
            Set<String> idsSeen = new TreeSet<>();
            for (int round = 0; round < 4; round++) {
                idsSeen.addAll(table(mirror, "SELECT * FROM ids").keySet());
                churn(tenant, world);
                position = catchUp(mirror, position);
            }

            Map<String, String> members = new HashMap<>();
            Map<String, String> ids = new HashMap<>();
            try (Export export = tenant.export()) {
                export.forEach(profile -> {
                    profile.identifiers().forEach(member -> members.put(member, profile.profileId()));
                    profile.formerIds().forEach(former -> ids.put(former, profile.profileId()));
                    ids.put(profile.profileId(), profile.profileId());
                });
            }
            assertThat(table(mirror, "SELECT * FROM members")).isEqualTo(members);
            assertThat(table(mirror, "SELECT * FROM ids")).isEqualTo(ids);
            assertThat(idsSeen)
                    .allSatisfy(id -> assertThat(follow(tenant, id)).isEqualTo(ids.getOrDefault(id, "gone")));
            assertThat(idsSeen)
                    .anyMatch(id -> !ids.containsKey(id))
                    .anyMatch(id -> !ids.getOrDefault(id, id).equals(id));
        }
    }

    @Test
    void countsGoBackToTheirPeopleWhenAWrongMergeIsRetractedAndAMirrorOutlivesAPurge() throws Exception {
        Tenant tenant = SharedCluster.newTenant("recipe-counts", Map.of("purge_after_hours", 0));
        tenant.send(List.of(Event.link(TS, "login:ada", "cookie:a"), Event.link(TS, "cookie:b")));
        String ada = tenant.resolve("cookie:a").orElseThrow().profileId();
        String guest = tenant.resolve("cookie:b").orElseThrow().profileId();
        try (var database = DriverManager.getConnection("jdbc:h2:mem:")) {
            var mirror = new WarehouseMirror(tenant, database);
            mirror.sql(WarehouseMirror.TABLES
                    + "CREATE TABLE visits (identifier VARCHAR, n INT); CREATE TABLE orders (id VARCHAR, n INT)");
            mirror.sql("INSERT INTO visits VALUES ('cookie:a', 5), ('cookie:b', 2)");
            mirror.sql("INSERT INTO orders VALUES (?, 5), (?, 2)", ada, guest);
            long position = mirror.load();

            tenant.send(List.of(Event.link(TS, "login:ada", "cookie:b")));
            position = catchUp(mirror, position);
            assertCounts(mirror, Map.of(ada, "7"));

            tenant.send(List.of(Event.unlink("wrong", "login:ada", "cookie:b")));
            position = catchUp(mirror, position);
            assertCounts(mirror, Map.of(ada, "5", follow(tenant, guest), "2"));

            long erasure = tenant.send(List.of(Event.erase("asked", "cookie:b")))
                    .getFirst()
                    .position();
            for (int waits = 0; tenant.info().changesFrom() <= erasure; waits++) {
                assertThat(waits).isLessThan(600);
                Thread.sleep(100);
            }
            catchUp(mirror, position);
            assertCounts(mirror, Map.of(ada, "5"));
        }
    }

    @Test
    void aListHasEachPersonOnceWhileTheirIdsChange() {
        Tenant tenant = SharedCluster.newTenant("recipe-list", Map.of());
        int people = 1000;
        tenant.send(IntStream.range(0, people)
                .mapToObj(i -> Event.link(TS, "cookie:a" + i, "cookie:b" + i))
                .toList());
        List<String> list = new ArrayList<>();
        List.of("cookie:a", "cookie:b")
                .forEach(start -> IntStream.range(0, people).forEach(i -> list.add(start + i)));
        list.add("cookie:unknown");
        var isOver = new AtomicBoolean();
        // Each person's two cookies are always together, but under one new ID after another.
        var churn = CompletableFuture.runAsync(() -> {
            for (int i = 0; !isOver.get(); i++) {
                String login = "login:" + i;
                String cookie = "cookie:a" + i % people;
                tenant.send(List.of(
                        Event.link(TS, login), Event.link(TS, login, cookie), Event.unlink("u" + i, login, cookie)));
            }
        });
        try {
            for (int round = 0; round < 10; round++) {
                assertThat(Recipes.onePerPerson(tenant, list)).hasSize(people + 1);
            }
        } finally {
            isOver.set(true);
            churn.join();
        }
    }

    private static void assertCounts(WarehouseMirror mirror, Map<String, String> expected) throws SQLException {
        assertThat(table(mirror, Recipes.VISITS_BY_PROFILE)).isEqualTo(expected);
        assertThat(table(mirror, Recipes.ORDERS_BY_PROFILE)).isEqualTo(expected);
    }

    private static long catchUp(WarehouseMirror mirror, long from) {
        long position = from;
        for (long end = mirror.tenant().info().position(); position < end; ) {
            position = mirror.advance(position, Duration.ZERO);
        }
        return position;
    }

    private static void churn(Tenant tenant, TinyWorld world) {
        tenant.put(Map.of("auto_repair", false));
        tenant.send(world.next(300).stream()
                .map(event -> new Event(
                        event.op().name().toLowerCase(Locale.ROOT),
                        event.id(),
                        event.ts() == io.idgraph.testkit.model.Event.NO_TS ? null : event.ts(),
                        event.identifiers(),
                        event.confirmed(),
                        event.is(Flag.NAMED_ONLY) ? "identifier" : null,
                        event.is(Flag.SUPPRESS)))
                .toList());
    }

    private static String follow(Tenant tenant, String id) {
        try {
            return tenant.profile(id, false).profileId();
        } catch (IdgraphException e) {
            return e.code();
        }
    }

    private static Map<String, String> table(WarehouseMirror mirror, String query) throws SQLException {
        Map<String, String> rows = new HashMap<>();
        try (var statement = mirror.database().createStatement();
                ResultSet found = statement.executeQuery(query)) {
            while (found.next()) {
                rows.put(found.getString(1), found.getString(2));
            }
        }
        return rows;
    }
}

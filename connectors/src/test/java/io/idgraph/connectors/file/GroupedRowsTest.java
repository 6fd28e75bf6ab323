package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.EventFormat;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.policy.Ranking;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupedRowsTest {
    @TempDir
    private Path directory;

    private String header = "id,type,value";
    private String typeColumn = "type";
    private String alias;
    private ColumnChoice choice = ColumnChoice.KNOWN;
    private Map<String, Long> cutOffs = Map.of();
    private final FakeDestination tenant = new FakeDestination();
    private List<String> objections = List.of();
    private List<String> objectionsToColumn = List.of();
    private String report = "";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "g1,cookie,c/g1,email,b@x.org/g1,Email,A@x.org | email:a@x.org email:b@x.org/email:a@x.org cookie:c",
                "g1,phone,(415) 555-2671/g1,Loyalty Card,7     | loyalty_card:7 phone:+14155552671",
                "g1,anonymous_id,c/g1,user_id,u/g1,user_id,u   | login:u cookie:c",
                "g1,login,guest/g1,login,u/g1,login,NULL       | login:u/login:u login:NULL/login:u login:guest",
                "g1,legacy,a/g1,cookie,c                       | cookie:c legacy:a",
                "g1,cookie,c                                   | cookie:c",
                "g1,login,u/g1,cookie,c/g1,login,v             | 2 several_people",
                "g1,login,u/g1,cookie,c/g1,login,4.15556E+09   | 4 bad_row/2 several_people",
                "g1,login,1.2E+11/g1,login,1.3E+11/g1,cookie,c | 2 bad_row/3 bad_row/2 several_people",
                "g1,login,1.2E+11/g1,login,1.2E+11/g1,cookie,c | 2 bad_row/3 bad_row/2 several_people",
                "g1,member_no,m/g1,address_id,h/g1,cookie,c    | member_no:m address_id:h/member_no:m cookie:c",
                "g1,login,1.2E+11/g1,device,d/g1,cookie,c      | 2 bad_row/device:d cookie:c",
                "g1,login,null                                 | 2 no_identifiers",
                "null,login,u/,login,v/g1,,w/g1,a.b,x/g1,login,| 2 bad_row/3 bad_row/4 bad_row/5 bad_row/6 bad_row",
            })
    void linksEachGroupThroughItsStrongest(String rows, String links) throws IOException {
        assertThat(read(List.of(rows.split("/")))).containsExactly(links.split("/"));
    }

    @ParameterizedTest
    @CsvSource({
        "email,e%d@x.org,5",
        "email_sha256,9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a0%d,5",
        "phone,+1415555267%d,5",
        "card,k%d,2",
        "cookie,c%d,999"
    })
    void aGroupBeyondALimitIsNotLinked(String type, String value, int most) throws IOException {
        List<String> rows = new ArrayList<>(List.of("g1,device,d"));
        IntStream.rangeClosed(1, most).forEach(i -> rows.add("g1," + type + "," + value.formatted(i)));
        assertThat(read(rows)).hasSize(most);

        rows.add("g1," + type + "," + value.formatted(most + 1));
        assertThat(read(rows)).containsExactly("2 several_people");
    }

    @Test
    void anAddressAndItsHashAreOneEmail() throws IOException {
        List<String> rows = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            Identifier address = Identifier.of("email:e" + i + "@x.org");
            rows.add("g1," + address.toString().replace(':', ','));
            rows.add("g1,"
                    + HashedEmails.hashOfAny(address.packed(), 0).toString().replace(':', ','));
        }
        assertThat(read(rows)).hasSize(9);

        rows.set(0, "g1,email,sixth@x.org");
        assertThat(read(rows)).containsExactly("2 several_people");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"UNMATCHED", "no_match", "__unresolved__", "Orphaned Profiles", "default-id", "-2", "999999999"})
    void aCatchAllIsNotLinkedHoweverSmall(String name) throws IOException {
        assertThat(read(List.of(name + ",email,a@x.org", name + ",cookie,c"))).containsExactly("2 several_people");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ann", "restaurant", "anna-17", "all3xYz", "2026-01-01-4f2", "99999", "-4127755821"})
    void aTrueIdIsNoCatchAll(String name) throws IOException {
        assertThat(read(List.of(name + ",email,a@x.org", name + ",cookie,c")))
                .containsExactly("email:a@x.org cookie:c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "unmatched_202%d",
                "UNKNOWN-%d",
                "unmatched-eu-%d",
                "no_match.%d",
                "orphans %d",
                "anonymous_%d",
                "anon-%d",
                "guest_4f%d",
                "Default%d",
                "user-unknown-%d"
            })
    void aFewNumberedCatchAllsAreNotLinkedButManySuchNamesAreIds(String name) throws IOException {
        List<String> rows = new ArrayList<>();
        IntStream.range(0, 10).forEach(i -> rows.add(name.formatted(i) + ",cookie,c" + i));
        assertThat(read(rows)).hasSize(10).allMatch(row -> row.endsWith("several_people"));

        rows.add(name.formatted(10) + ",cookie,c10");
        assertThat(read(rows)).hasSize(11).allMatch(row -> row.startsWith("cookie:"));
    }

    @Test
    void anyWordAmongNumberedGroupsIsACatchAll() throws IOException {
        List<String> rows = new ArrayList<>(List.of("sin_dueño,email,a@x.org", "sin_dueño,cookie,c"));
        IntStream.rangeClosed(1, 255).forEach(i -> rows.add("%02x,login,u%d".formatted(i, i)));
        rows.removeIf(row -> row.matches("[a-e][a-f],.*"));

        assertThat(read(rows)).contains("2 several_people", "login:u254").noneMatch(link -> link.contains("cookie"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01-01", "9999-12-31", "1900-01-01 00:00:00", "1970-01-01T00:00:00.000Z"})
    void aDayIsACatchAll(String name) throws IOException {
        assertThat(read(List.of(name + ",email,a@x.org", name + ",cookie,c"))).containsExactly("2 several_people");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ohne_zuordnung_2", "inconnu1", "01.01.1970"})
    void soIsANumberedNameThatIsSpelledUnlikeTheOthers(String name) throws IOException {
        List<String> rows = new ArrayList<>(List.of(name + ",email,a@x.org", name + ",cookie,c"));
        IntStream.rangeClosed(1, 100).forEach(i -> rows.add("%d,login,u%d".formatted(i, i)));

        assertThat(read(rows))
                .hasSize(101)
                .filteredOn(row -> !row.startsWith("login:"))
                .containsExactly("2 several_people");
    }

    @ParameterizedTest
    @ValueSource(strings = {"11111111-1111-1111-1111-111111111111", "99999999-9999-9999-9999-999999999999"})
    void soIsAUuidOfOneDigit(String name) throws IOException {
        assertThat(read(List.of(name + ",email,a@x.org", name + ",cookie,c"))).containsExactly("2 several_people");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "4ce7814e-5929-49e2-9537-4be878f235e6",
                "WTuqnuKTztvJRkXhUSd",
                "0035g000008MDxxAAG",
                "windowslive|906ef83c210f87a3",
                "susan.miller@gmx.de",
                "DE-89"
            })
    void aLoneIdOfAnotherKindIsNoCatchAll(String name) throws IOException {
        List<String> rows = new ArrayList<>(List.of(name + ",email,a@x.org", name + ",cookie,c"));
        IntStream.rangeClosed(1, 1000).forEach(i -> rows.add("%d,login,u%d".formatted(i, i)));

        assertThat(read(rows)).hasSize(1001).contains("email:a@x.org cookie:c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0123456789",
                "0123456789abcdef",
                "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ-_"
            })
    void noRandomIdIsTakenForACatchAll(String alphabet) {
        var random = new Random(1);
        for (int table = 0; table < 200; table++) {
            var catchAlls = new CatchAllNames();
            List<String> names = Stream.generate(() -> random.ints(12, 0, alphabet.length())
                            .mapToObj(i -> alphabet.substring(i, i + 1))
                            .collect(Collectors.joining()))
                    .limit(50 + 10 * table)
                    .toList();
            names.forEach(catchAlls::note);
            assertThat(names).noneMatch(catchAlls::include);
        }
    }

    @ParameterizedTest
    @CsvSource({"CUST-UNKNOWN, 1", "NA-0, 4", "CUST-4711, 30"})
    void aGroupThatStandsOutFromTheTableIsNotLinked(String name, int cookies) throws IOException {
        List<String> rows = new ArrayList<>(List.of(name + ",email,a@x.org"));
        IntStream.range(0, cookies).forEach(i -> rows.add(name + ",cookie,stranger" + i));
        for (int i = 1; i <= 40; i++) {
            rows.addAll(List.of("CUST-%d,email,p%1$d@x.org".formatted(i), "CUST-%d,cookie,c%1$d".formatted(i)));
        }

        assertThat(read(rows)).hasSize(41).contains("2 several_people").noneMatch(link -> link.contains("stranger"));
        assertThat(objectionsToColumn).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"%d", "%x", "%08x", "CUST-%06X", "use_%s"})
    void aLongTailOfSizesIsOrdinary(String form) throws IOException {
        var random = new Random(1);
        List<String> rows = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            int number = 1 + random.nextInt(Integer.MAX_VALUE);
            String name = form.formatted(form.endsWith("s") ? Integer.toString(number, 36) : number);
            int cookies = (int) Math.pow(random.nextDouble(), -1 / 1.5);
            if (cookies > 3) {
                rows.add(name + ",email,p" + i + "@x.org");
            }
            random.longs(cookies).forEach(cookie -> rows.add(name + ",cookie,c" + cookie));
        }

        assertThat(read(rows)).noneMatch(row -> row.endsWith("several_people"));
        assertThat(objectionsToColumn).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"cus_, 14", "0035g00000, 8", "'', 10", "'', 20", "use_, 27"})
    void soAreRandomLettersThatLookLikeAWord(String prefix, int length) throws IOException {
        var random = new Random(1);
        String alphabet = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
        List<String> rows = new ArrayList<>();
        for (int i = 0; i < 2_000; i++) {
            String name = random.ints(length, 0, alphabet.length())
                    .mapToObj(at -> alphabet.substring(at, at + 1))
                    .collect(Collectors.joining("", prefix, ""));
            rows.add(name + ",login,u" + i);
            random.longs(i % 12 == 0 ? 5 : 0).forEach(cookie -> rows.add(name + ",cookie,c" + cookie));
        }

        assertThat(read(rows)).noneMatch(row -> row.endsWith("several_people"));
    }

    @ParameterizedTest
    @CsvSource({"Germany France Spain Italy, cookie, 40", "276 250 724 380, cookie, 200", "DE FR, login, 200"})
    void aColumnWhoseGroupsAreCrowdsIsQuestioned(String names, String type, int visitors) throws IOException {
        String[] countries = names.split(" ", -1);
        read(IntStream.range(0, visitors)
                .mapToObj(i -> countries[i % countries.length] + "," + type + ",v" + i)
                .toList());

        assertThat(objectionsToColumn)
                .singleElement()
                .asString()
                .contains("does not seem to name people", "--accept 'id'");
    }

    @Test
    void aNewMemberComesAtTheTimeOfItsRowOnceTheAnchorIsKnownToStand() throws IOException {
        header = "ts,value,id";
        typeColumn = null;
        alias = "legacy";
        List<String> rows =
                List.of("1700000000003,cookie:c:1,7", "1700000000001,login:u,7", "1700000000002,cookie:c:1,7");

        assertThat(read(rows))
                .containsExactly("login:u @1700000000001", "login:u legacy:7", "login:u cookie:c:1 @1700000000001");

        tenant.profiles.add(List.of("login:u"));
        assertThat(read(rows))
                .containsExactly("login:u @1700000000001", "login:u legacy:7", "login:u cookie:c:1 @1700000000003");
    }

    @Test
    void noPairGoesAroundARetraction() throws IOException {
        tenant.profiles.addAll(List.of(List.of("login:u", "email:u@x.org"), List.of("cookie:c", "device:d")));
        List<String> rows = List.of("g1,login,u", "g1,device,d");
        assertThat(read(rows)).containsExactly("login:u device:d");

        tenant.retracted.add(List.of("email:u@x.org", "cookie:c"));
        assertThat(read(rows)).containsExactly("device:d");
    }

    @Test
    void aMemberOfAnotherProfileKeepsItsSightingAndIsNotTriedAgain() throws IOException {
        header = "ts,value,id";
        typeColumn = null;
        cutOffs = Map.of("cookie", 1700000000005L);
        tenant.profiles.addAll(List.of(List.of("login:u"), List.of("cookie:c")));
        List<String> rows = List.of(",login:u,7", "1700000000009,cookie:c,7");
        assertThat(read(rows)).containsExactly("login:u", "login:u cookie:c @1700000000005", "cookie:c @1700000000009");

        tenant.held.put("login:u", List.of("cookie:c"));
        assertThat(read(rows)).containsExactly("login:u", "cookie:c @1700000000009");
    }

    @Test
    void theAnchorIsWhatExpiresLast() throws IOException {
        header = "ts,value,id";
        typeColumn = null;
        alias = "legacy";
        cutOffs = Map.of("cookie", 1700000000005L, "phone", 1700000000005L);

        assertThat(read(List.of(
                        "1700000000001,phone:+14155552671,7", "1700000000006,cookie:a,7", "1700000000009,cookie:b,7")))
                .contains("cookie:b legacy:7 @1700000000005");
    }

    @Test
    void theReportHasEveryGroupThatLostARow() throws IOException {
        header = "id,type,value,ts";
        tenant.profiles.addAll(List.of(List.of("login:a"), List.of("login:b"), List.of("login:c")));

        read(List.of(
                "g1,login,a,",
                "g1,login,a,soon",
                "g2,login,b,",
                "g2,email,b@x.org,soon",
                "g3,login,c,",
                "g3,a+b,c,",
                "g4,cookie,d,soon"));

        assertThat(report.lines().skip(1).map(line -> line.replaceFirst("^([^,]*,[^,]*),.*", "$1")))
                .containsExactlyInAnyOrder("g2,split", "g3,split", "g4,left_out");
        assertThat(report).contains("line 5 was refused");
    }

    @Test
    void aLoginWhoseTimeIsUnreadableCountsOnce() throws IOException {
        header = "ts,value,id";
        typeColumn = null;

        assertThat(read(List.of(",login:u,7", "soon,login:u,7", ",cookie:c,7")))
                .containsExactly("3 bad_row", "login:u cookie:c");
        assertThat(read(List.of(",login:u,7", "soon,login:v,7", ",cookie:c,7")))
                .containsExactly("3 bad_row", "2 several_people");
    }

    @Test
    void theOrderOfTheRowsChangesNothing() throws IOException {
        List<String> rows = new ArrayList<>();
        IntStream.range(0, 3_000).forEach(i -> rows.add("g" + i / 3 + (i % 3 == 0 ? ",login,u" : ",cookie,c") + i));
        List<String> inOrder = read(rows);

        Collections.shuffle(rows, new Random(1));

        assertThat(read(rows)).isEqualTo(inOrder).hasSize(2_000).contains("login:u2997 cookie:c2999");
    }

    @Test
    void theOptionsForColumnsTakeTypes() throws IOException {
        List<String> rows = List.of("g1,user_id,7", "g1,customer_id,8", "g1,country,US");
        assertThatThrownBy(() -> read(rows)).hasMessageContaining("\"customer_id\", \"user_id\" could be the login");

        choice = new ColumnChoice(Map.of("customer_id", "crm_id"), Set.of(), Set.of("country"), Set.of());
        assertThat(read(rows)).containsExactly("login:7 crm_id:8");

        choice = new ColumnChoice(Map.of(), Set.of(), Set.of("contry"), Set.of());
        assertThatThrownBy(() -> read(rows)).hasMessageContaining("no column or type is named \"contry\"");
    }

    @Test
    void theChecksTakeAGroupForAPerson() throws IOException {
        read(IntStream.range(0, 30).mapToObj(i -> "g1,email,e" + i + "@x.org").toList());
        assertThat(objections).isEmpty();

        read(List.of("g1,country,US", "g2,country,US"));
        assertThat(objections).singleElement().asString().contains("The type \"country\"", "different group");

        read(IntStream.range(0, 5)
                .mapToObj(i -> "g" + i + ",device,Gigaset-GS5")
                .toList());
        assertThat(objections).singleElement().asString().contains("Gigaset-GS5");

        read(IntStream.range(0, 9)
                .mapToObj(i -> "71234567890123" + i + "000,cookie,c" + i)
                .toList());
        assertThat(objections).singleElement().asString().contains("rounded the IDs in \"id\"");
    }

    @ParameterizedTest
    @CsvSource({
        "android_advertising_id, device",
        "ios_idfv, device",
        "device_application_stamp, device",
        "ios.id, device",
        "android.push_token, device",
        "ios_id, ios_id",
        "domainUserid, domain_userid",
        "GA-CID, ga_cid"
    })
    void aVendorsBrowserOrDeviceIsKnownInAnySpelling(String name, String type) throws IOException {
        assertThat(read(List.of("g1,login,u", "g1," + name + ",d7", "g2," + name + ",d7")))
                .contains("login:u " + type + ":d7");
        assertThat(objections).isEmpty();
    }

    @Test
    void aTypeThatNobodyNamedMustNotLieInTwoGroups() throws IOException {
        List<String> rows = List.of("g1,login,u", "g1,group_id,acme", "g2,email,a@x.org", "g2,group_id,acme");
        read(rows);
        assertThat(objections).singleElement().asString().contains("\"acme\" is on lines 3, 5", "group_id=device");

        read(rows.stream().map(row -> row.replace("group_id", "address_id")).toList());
        assertThat(objections).as("the policy calls it weak").isEmpty();

        choice = new ColumnChoice(Map.of("group_id", "group_id"), Set.of(), Set.of(), Set.of());
        read(rows);
        assertThat(objections).isEmpty();
    }

    @Test
    void aTableThatBreaksOffGivesNoGroup() {
        assertThatThrownBy(() -> read(List.of("g1,login,u", "g1,login,\"v"))).isInstanceOf(BadFileException.class);
    }

    private List<String> read(List<String> lines) throws IOException {
        Path file = Files.writeString(directory.resolve("old.csv"), header + "\n" + String.join("\n", lines) + "\n");
        var layout = new IdentifierTable("id", typeColumn, "value", choice);
        var options = new TableOptions(null, choice, TableOptions.DEFAULT.times(), false, layout);
        var terms = new GroupedRows.Terms(
                new Normalisation("US", true),
                Map.of("login", 1, "email", 5, "phone", 5, "card", 2),
                1_000,
                new Ranking(List.of("phone", "device", "cookie", "address_id"), List.of("legacy"), true),
                cutOffs);
        List<String> links = new ArrayList<>();
        try (var rows = new PartRows(new Formats(
                        UTF_8, options, EventFormat.NATIVE, null, null, _ -> Targets.SHOP, Set.of(), _ -> {}));
                var groups = new GroupedRows(new ExternalSort(1_000), _ -> terms, alias);
                var sightings = new Sightings()) {
            rows.include(file.toString());
            groups.include(rows);
            layout.describeTypes();
            rows.rewind();
            objections = FileCheck.run(
                    List.of(new AllChecks(
                            "shop",
                            layout,
                            sightings,
                            null,
                            () -> true,
                            type -> !type.equals("address_id"),
                            false,
                            () -> {})),
                    rows);
            objectionsToColumn = groups.objectionsTo("id");
            var written = new StringWriter();
            new GroupReport(groups, _ -> tenant, false, written).write(() -> {});
            report = written.toString();
            for (Table stage : GroupLinks.inStages(groups, _ -> tenant, false)) {
                stage.rewind();
                for (Row row = stage.next(); row != null; row = stage.next()) {
                    links.add(
                            row instanceof Row.Link link
                                    ? String.join(" ", link.identifiers())
                                            + (link.event().ts() == 0
                                                    ? ""
                                                    : " @" + link.event().ts())
                                    : row.line() + " " + ((Row.Unusable) row).code());
                }
            }
        }
        return links;
    }
}

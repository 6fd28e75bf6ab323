package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.EventFormat;
import io.idgraph.client.Profile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of a table's rows, its format and the names of its own types do not change the checks' verdict. */
class SameVerdictTest {
    private static final List<String> OWN_TYPES =
            List.of("shopify_id", "loyalty_card", "member", "email_list", "phonebook");
    private static final List<String> BRAND_COLUMNS =
            List.of("brand", "company_id", "account_id", "Store No", "Store #", "src_system");

    record Line(String brand, String login, String email, String own) {}

    private enum Format {
        CSV,
        NATIVE,
        SEGMENT
    }

    enum Table {
        CUSTOMERS(""),
        ORDERS_AT_BRANCHES(""),
        A_FEW_WHO_MOVED(""),
        THREE_CARDS_EACH(""),
        SESSIONS_BESIDE_EMAILS(""),
        KNOWN_CUSTOMERS(""),
        BRANDS_OF_LOGINS("among businesses"),
        BRANDS_OF_OWN_IDS("among businesses"),
        BRANDS_WITHOUT_EMAILS("among businesses"),
        BRAND_WITHOUT_A_NAME("among businesses"),
        MANY_CASHIERS("staff"),
        ONE_CASHIER("staff"),
        CLERKS_BESIDE_OWN_IDS("staff"),
        SHARED_VALUES("does not identify"),
        ROUNDED_IDS("rounded"),
        OTHER_SYSTEMS_LOGINS("otherwise than the tenant"),
        OTHER_SYSTEMS_OWN_IDS("otherwise than the tenant");

        final String objection;

        Table(String objection) {
            this.objection = objection;
        }

        Line line(int i, int count) {
            String half = i < count / 2 ? "acme" : "zed";
            String number = Integer.toString(1001 + i % (count / 2));
            return switch (this) {
                case CUSTOMERS -> new Line(half, "u" + i, email(i), "k" + i);
                case ORDERS_AT_BRANCHES -> new Line("b" + i % 7, "u" + i / 20, email(i / 20), "k" + i / 20);
                case A_FEW_WHO_MOVED -> new Line(half, number, email(i % 10 == 0 ? i : i % (count / 2)), "");
                case THREE_CARDS_EACH -> new Line("", "u" + i / 3, "", "k" + i);
                case SESSIONS_BESIDE_EMAILS -> new Line("", "u" + i / 20, email(i / 20), "k" + i);
                case KNOWN_CUSTOMERS -> new Line("", "known" + i, "known" + i + "@x.org", "");
                case BRANDS_OF_LOGINS -> new Line(half, number, email(i), "");
                case BRANDS_OF_OWN_IDS -> new Line(half, "", email(i), number);
                case BRANDS_WITHOUT_EMAILS -> new Line(half, number, "", "k" + i);
                case BRAND_WITHOUT_A_NAME -> new Line(half.replace("acme", ""), number, email(i), "");
                case MANY_CASHIERS -> new Line("", "u" + i / 12, email(i), "");
                case ONE_CASHIER -> new Line("", "clerk", email(i), "");
                case CLERKS_BESIDE_OWN_IDS -> new Line("", "u" + i / 12, "", "k" + i);
                case SHARED_VALUES -> new Line("", "u" + i, email(i), "k" + i % (count / 4));
                case ROUNDED_IDS -> new Line("", (712_345_678_901_234L + i) + "000", email(i), "");
                case OTHER_SYSTEMS_LOGINS -> new Line("", "known" + i, email(i), "");
                case OTHER_SYSTEMS_OWN_IDS -> new Line("", "", email(i), "known" + i);
            };
        }
    }

    private boolean wasPartial;

    @ParameterizedTest
    @EnumSource
    void inSmallFiles(Table table) throws IOException {
        for (int seed = 0; seed < 9; seed++) {
            assertVerdict(table, 1_100, 300, seed);
        }
        assertThat(wasPartial).isFalse();
    }

    @Tag("long")
    @ParameterizedTest
    @EnumSource
    void inFilesOfMoreThanTheChecksRemember(Table table) throws IOException {
        assertVerdict(table, 110_000, 20_000, table.ordinal() % 3);
        assertThat(wasPartial).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'track','userId':'u%d','properties':{'source':'s%2$d','email':'friend%2$d@x.org'}}",
                "{'type':'identify','userId':'u%d','traits':{'email':'u%1$d@x.org'},'properties':{'email':'friend%2$d@x.org'}}",
                "{'type':'group','userId':'known%2$d','traits':{'email':'firm%1$d@x.org'}}",
                "{'type':'identify','userId':'u%2$d','context':{'externalIds':[{'id':'f%1$d','type':'firm','collection':'accounts'},{'id':'k%2$d','type':'card','collection':'users'}]}}",
                "{'type':'track','userId':'known%2$d','groupId':'g','context':{'traits':{'email':'firm%1$d@x.org'}}}",
                "{'type':'track','userId':'known%2$d','context':{'library':{'name':'@jitsu/js'},'traits':{'email':'firm%1$d@x.org'}}}",
                "{'identifiers':['login:u%d','email:friend%d@x.org']}",
                "{'identifiers':['card:k%d','email:friend%d@x.org']}",
                "{'identifiers':['device:kiosk%d','login:u%d']}",
                "{'op':'unlink','identifiers':['card:k%d','login:u%d']}",
                "{'op':'unlink','identifiers':['login:known%2$d','email:stranger%2$d@x.org']}"
            })
    void eventsThatMergeNobodyPass(String event) throws IOException {
        String lines =
                IntStream.range(0, 60).mapToObj(i -> event.formatted(i / 12, i)).collect(joining("\n"));

        assertThat(objections(lines, event.contains("userId") ? Format.SEGMENT : Format.NATIVE, ""))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"order_id", "session_id", "sessionid", "click_id", "push_token", "gclid", "txn"})
    void aCustomersOrdersAndVisitsAreNoPeople(String type) throws IOException {
        assertThat(objections(heavyUsers(), Format.CSV, type)).isEmpty();
        assertThat(objections(
                        csv("user_id,own,store_id", 600, i -> "u%d,k%d,%d".formatted(i / 2, i, i % 5)),
                        Format.CSV,
                        type))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"order_customer_id", "ticket_holder", "border_pass", "loyalty_card"})
    void butWhoeverHasThemIs(String type) throws IOException {
        assertThat(objections(heavyUsers(), Format.CSV, type)).anyMatch(it -> it.contains("staff"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"source", "channel", "country", "originalTimestamp"})
    void aFewHaveASecondEmailFromElsewhere(String column) throws IOException {
        assertThat(objections(tenLoginsAgainUnder(column), Format.CSV, "card")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"brand", "company_id", "source_system"})
    void butASmallBusinessIsFound(String column) throws IOException {
        assertThat(objections(tenLoginsAgainUnder(column), Format.CSV, "card"))
                .anyMatch(it -> it.contains("among businesses"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"source", "bu"})
    void soIsASecondSystemUnderAnyColumnIfItsCustomersHaveOtherNames(String column) throws IOException {
        assertThat(objections(tenLoginsAgainAs(column, "Omar,Haddad"), Format.CSV, "card"))
                .singleElement()
                .asString()
                .contains("several people", "--accept 'user_id'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ines,Costa", "INÊS,Haddad", "Nessa,Costa-Haddad", "Costa,Ines", ",", "Omar,"})
    void aNameThatHasChangedInPartIsOnePersons(String name) throws IOException {
        assertThat(objections(tenLoginsAgainAs("source", name), Format.CSV, "card"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'emailAddress':'p%d@x.org'", "'E-Mail':'p%d@x.org'", "'mobile_phone':'+1415867%04d'"})
    void everyTraitThatNodesReadIsChecked(String trait) throws IOException {
        String lines = IntStream.range(0, 60)
                .mapToObj(i -> "{'type':'identify','userId':'clerk','traits':{%s}}".formatted(trait.formatted(i)))
                .collect(joining("\n"));

        assertThat(objections(lines, Format.SEGMENT, "")).anyMatch(it -> it.contains("staff"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'Type':'identify','UserId':'clerk','Traits':{'Email':'p%d@x.org'}}",
                "{'type':'identify','userId':'clerk','traits':{'email':'naotem@gmail.com','phone':'+1415867%04d'}}"
            })
    void neitherCapitalsNorFillersHideStaff(String event) throws IOException {
        String lines = IntStream.range(0, 60).mapToObj(event::formatted).collect(joining("\n"));

        assertThat(objections(lines, Format.SEGMENT, "")).anyMatch(it -> it.contains("staff"));
    }

    @ParameterizedTest
    @CsvSource({"bu, 'Li,Wei', several people", "brand, 'Ines,Costa', among businesses"})
    void aFewSharedIdsAreFoundInAFileOfAnySize(String column, String name, String objection) throws IOException {
        String file = csv(
                "user_id,email,own,first_name,last_name," + column,
                110_005,
                i -> "%d,%s,,%s"
                        .formatted(i < 110_000 ? i : i - 5, email(i), i < 110_000 ? "Ines,Costa,a" : name + ",b"));

        assertThat(objections(file, Format.CSV, "card"))
                .singleElement()
                .asString()
                .contains(objection, "login:109995");
    }

    @Test
    void aShopMaySellItsOwnLabelAmongOthers() throws IOException {
        String view = "{'type':'track','userId':'u1','properties':{'brand':'%s'}}\n";

        assertThat(objections(view.formatted("Shop") + view.formatted("Lego"), Format.SEGMENT, ""))
                .isEmpty();
    }

    @Test
    void ordersMayNameTheirRecipientsBesideTheBuyersEmails() throws IOException {
        String orders = csv(
                "user_id,email,own,first_name,last_name",
                300,
                i -> "u%d,%s,,%s"
                        .formatted(
                                i / 3,
                                email(i / 3 * 2 + i % 3 / 2),
                                List.of("Ines,Costa", "Omar,Haddad", "Li,Wei").get(i % 3)));

        assertThat(objections(orders, Format.CSV, "card")).isEmpty();
    }

    @Test
    void unlistedModelsAreFoundInAColumnOfIds() throws IOException {
        String file = csv("cookie,device_id,own", 100, i -> "c%d,CPH220%d,".formatted(i, i % 5));

        assertThat(objections(file, Format.CSV, "card")).isNotEmpty();
    }

    @Test
    @ExpectedToFail(value = "clerks beside members' numbers are the same", withExceptions = AssertionError.class)
    void ordersUnderAnUnknownNameAreNoPeople() throws IOException {
        assertThat(objections(heavyUsers(), Format.CSV, "bestellung")).isEmpty();
    }

    /** It differs in each event, so that the checks would keep them all. */
    @Test
    void segmentsOriginalTimeIsNotKeptAsABrand() {
        assertThat(KnownColumns.mayNameBrand("originalTimestamp")).isFalse();
    }

    private static String heavyUsers() {
        return csv("user_id,own", 375, i -> "u%d,k%d".formatted(i < 75 ? i / 25 : i, i));
    }

    private static String tenLoginsAgainUnder(String column) {
        return csv("user_id,email,own," + column, 310, i -> "u%d,%s,,b%d".formatted(i % 300, email(i), i / 300));
    }

    private static String tenLoginsAgainAs(String column, String name) {
        return csv(
                "user_id,email,own,First Name,Last Name," + column,
                310,
                i -> "u%d,%s,,%s,b%d".formatted(i % 300, email(i), i < 300 ? "Ines,Costa" : name, i / 300));
    }

    private static String csv(String header, int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(joining("\n", header + "\n", "\n"));
    }

    /** The table's rows follow sound ones, precede them, or are mixed in. */
    private void assertVerdict(Table table, int sound, int count, int seed) throws IOException {
        var random = new Random(seed * 31L + table.name().hashCode());
        List<Line> lines = new ArrayList<>(lines(sound, i -> new Line("", "s" + i, "sound" + i + "@x.org", "m" + i)));
        lines.addAll(lines(count, i -> table.line(i, count)));
        if (seed / 3 == 1) {
            Collections.reverse(lines);
        } else if (seed / 3 > 1) {
            Collections.shuffle(lines, random);
        }
        Format format = Format.values()[seed % 3];
        String type = OWN_TYPES.get(random.nextInt(OWN_TYPES.size()));
        String column = BRAND_COLUMNS.get(random.nextInt(BRAND_COLUMNS.size()));
        String form = switch (format) {
            case CSV -> "%s,%s,%s,%s";
            case NATIVE ->
                "{'" + column + "':'%s','confirmed':true,'identifiers':['login:%s','email:%s','" + type + ":%s']}";
            case SEGMENT ->
                "{'type':'identify','" + column + "':'%s','userId':'%s','traits':{'email':'%s'},"
                        + "'context':{'externalIds':[{'id':'%s','type':'" + type + "','collection':'users'}]}}";
        };
        String file = lines.stream()
                .map(line -> form.formatted(line.brand(), line.login(), line.email(), line.own()))
                .collect(joining("\n", format == Format.CSV ? column + ",user_id,email,own\n" : "", ""));

        var verdict = assertThat(objections(file, format, type)).as("seed %d: %s, %s, %s", seed, format, type, column);

        if (table.objection.isEmpty()) {
            verdict.isEmpty();
        } else {
            verdict.anyMatch(objection -> objection.contains(table.objection));
        }
    }

    private List<String> objections(String file, Format format, String ownType) throws IOException {
        var text = new TextFile(new ByteArrayInputStream(file.replace('\'', '"').getBytes(UTF_8)), UTF_8);
        var choice = new ColumnChoice(Map.of("own", ownType), Set.of(), Set.of(), Set.of());
        Rows rows = format == Format.CSV
                ? new CsvRows(text, new TableOptions(null, choice, TableOptions.DEFAULT.times()), Targets.SHOP)
                : new JsonLines(text, EventFormat.valueOf(format.name()), Targets.SHOP);
        Fields fields = rows instanceof CsvRows csv ? csv.header() : new Fields.InJson(Set.of());
        Known known = (ids, _) -> ids.stream().map(SameVerdictTest::profileOf).toList();
        return FileCheck.run(
                List.of(new AllChecks(
                        "shop", fields, new Sightings(), known, () -> true, _ -> true, false, () -> wasPartial = true)),
                rows);
    }

    private static Optional<Profile> profileOf(String id) {
        return Optional.of(id.substring(id.indexOf(':') + 1))
                .filter(value -> value.startsWith("known"))
                .map(value -> new Profile("p1", 1, 1, 2, List.of(id, "email:" + value + "@x.org"), null, List.of()));
    }

    private static List<Line> lines(int count, IntFunction<Line> line) {
        return IntStream.range(0, count).mapToObj(line).toList();
    }

    private static String email(int person) {
        return "person" + person + "@x.org";
    }
}

package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.graph.identifier.Normaliser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharedValuesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "login,Country/a,US/b,DE/c,US            | \"Country\" | lines 2, 4, each with a different login",
                "email,plan/a@x.org,pro/b@x.org,pro      | \"plan\"    | lines 2, 3, each with a different email",
                "phone,city/5550101,Oslo/5550102,Oslo    | \"city\"    | lines 2, 3, each with a different phone",
                "crm_id,plan/17,pro/18,pro               | \"plan\"    | lines 2, 3, each with a different crm_id",
                "login,plan_id/a,7/b,7/b,7/c,7           | \"plan_id\" | lines 2, 3, 5, each with a different login"
            })
    void namesAColumnThatDifferentPeopleShare(String file, String column, String lines) throws IOException {
        assertThat(objections(file))
                .singleElement()
                .asString()
                .contains(lines, "--ignore " + column, "--accept " + column);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "email,crm_id/a@x.org,17/b@x.org,17/c@x.org,17/d@x.org,18",
                "login,crm_id/a,17/b,17",
                "login,email,member/a,a@x.org,17/a,b@x.org,17/,c@x.org,17",
                "email,member/a@x.org,17/A@X.org,17/NULL,17",
                "phone,member/(415) 555-2671,17/+14155552671,17",
                "login,member/a,NULL/b,NULL/c,n.a./d,/e,",
                "cookie,member/a,17/b,17/c,17",
                "login,device/a,kiosk/b,kiosk/c,kiosk",
                "login,ga_client_id/a,1.2/b,1.2/c,1.2"
            })
    void passesColumnsThatMayBeOnePersons(String file) throws IOException {
        assertThat(objections(file)).isEmpty();
    }

    @Test
    void namesEverySuchColumnButThoseAccepted() throws IOException {
        String file = "login,country,plan,crm_id/a,US,pro,1/b,US,pro,2";
        assertThat(objections(file)).hasSize(2);
        assertThat(objections(file, "PLAN")).singleElement().asString().contains("country");
        assertThatThrownBy(() -> objections(file, "plna")).hasMessageContaining("no column is named \"plna\"");
    }

    @Test
    void takesManyCookiesToCondemnAColumn() throws IOException {
        assertThat(objections("cookie,country/" + rows(20, i -> "c" + i + ",US")))
                .singleElement()
                .asString()
                .contains("lines 2, 3, 4, 5, 6, 7 and more");
    }

    @ParameterizedTest
    @ValueSource(strings = {"desktop", "iPhone 15 Pro Max", "SM-G991B", "iPhone14.2", "Chromebook-Pixel"})
    void aColumnNamedJustDeviceMayHoldModels(String model) throws IOException {
        String file = "anonymous_id,device_id,Device/" + rows(5, i -> "c%1$d,d%1$d,%2$s".formatted(i, model));

        assertThat(objections(file)).singleElement().asString().contains("--ignore \"Device\"", model);
        assertThat(objections(file, "device")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"device_id, 9774d56d682e549%d", "idfv, 6D92078A-8246-4BA4-AE5B-76104861E7D%d"})
    void alsoIfOnlyOtherDevicesTellPeopleApart(String column, String id) throws IOException {
        String header = column + ",device/";

        assertThat(objections(header + rows(5, i -> id.formatted(i) + ",Pixel 8")))
                .singleElement()
                .asString()
                .contains("--ignore \"device\"", "Pixel 8");
        assertThat(objections(header + rows(5, i -> id.formatted(0) + ",tablet-" + i)))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"device, 9774d56d682e549c", "device, 6D92078A-8246-4BA4-AE5B-76104861E7DC", "device_id, kiosk"})
    void aSharedDeviceIsLeftToTheRules(String column, String id) throws IOException {
        assertThat(objections("login," + column + "/" + rows(30, i -> "u" + i + "," + id)))
                .isEmpty();
    }

    @Test
    void passesADeviceThatHasHadFiveCookies() throws IOException {
        assertThat(objections("cookie,device/" + rows(5, i -> "c" + i + ",a4c3f0850000")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "cookie, device_id, CPH2201",
        "ga_client_id, device_id, dev-1000",
        "cookie, device, a4c3f0850000",
        "anonymous_id, idfv, 6D92078A-8246-4BA4-AE5B-76104861E7DC"
    })
    void noDeviceMayHaveTwentyCookies(String browser, String column, String value) throws IOException {
        IntFunction<String> file = cookies ->
                "login,%s,%s/".formatted(browser, column) + rows(cookies, i -> "u" + i + ",c" + i + "," + value);

        assertThat(objections(file.apply(19))).isEmpty();
        assertThat(objections(file.apply(20))).singleElement().asString().contains("--accept \"" + column);
        assertThat(objections(file.apply(20), column)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "login, 5, dev-1000",
        "cookie, 5, dev-1000",
        "cookie, 5, computer",
        "cookie, 5, Pixel 8a",
        "cookie, 5, iPhone14.2",
        "cookie, 100, a4c3f0850000"
    })
    void findsAModelAmongShortIds(String person, int people, String value) throws IOException {
        assertThat(objections(devicesAfter(person, people, value)))
                .singleElement()
                .asString()
                .contains(value, "lines 2, 3, 4, 5, 6");
    }

    @Test
    void aFillerThatLinksLeaveOutJoinsNobody() throws IOException {
        var normaliser = new Normaliser(null);
        normaliser.parse("device:020000000000");

        assertThat(normaliser.linkFlaw()).isNotNull();
        assertThat(objections(devicesAfter("cookie", 100, "020000000000"))).isEmpty();
    }

    @Test
    void findsOneOfAFewDozenModels() throws IOException {
        assertThat(objections("cookie,device/" + rows(80, i -> "c" + i + ",SM-A" + (100 + Math.max(i, 4)) + "F")))
                .hasSize(1);
    }

    private static String devicesAfter(String person, int people, String value) {
        return person + ",device/"
                + rows(people + 200, i -> "p" + i + "," + (i < people ? value : "dev-" + (2000 + i)));
    }

    @Test
    void findsAFillerThatRecursAmongMoreValuesThanItRemembers() throws IOException {
        assertThat(objections("login,crm_id/"
                        + rows(250_001, i -> "u" + i + "," + (i % 125_000 == 0 ? "tbd-1" : "c" + i))))
                .singleElement()
                .asString()
                .contains("\"tbd-1\" is on lines 2, 125002, 250002");
    }

    @Test
    void findsAModelWhoseRowsLieFarApartAmongManyDevices() throws IOException {
        IntFunction<String> device = i -> i % 210_000 == 0 ? "Gigaset-GS5" : "dev-" + i;
        assertThat(objections("login,device/" + rows(840_001, i -> "u" + i + "," + device.apply(i))))
                .singleElement()
                .asString()
                .contains("\"Gigaset-GS5\" is on lines 2, 210002, 420002, 630002, 840002");
    }

    @Test
    void standardInputCanBeReadAgain() throws IOException {
        byte[] bytes = rows(20_000, Integer::toString).getBytes(UTF_8);
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(bytes));
        try (var source = new ImportSource("-")) {
            InputStream first = source.open();
            assertThat(first.read()).isEqualTo('0');
            assertThat(first.readAllBytes()).hasSize(bytes.length - 1);
            assertThat(source.open()).hasBinaryContent(bytes);
        } finally {
            System.setIn(original);
        }
    }

    private static String rows(int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(joining("/"));
    }

    private static List<String> objections(String file, String... accepted) throws IOException {
        var text = new TextFile(new ByteArrayInputStream(file.replace('/', '\n').getBytes(UTF_8)), UTF_8);
        var everyColumn = Set.of(file.substring(0, file.indexOf('/')).split(","));
        var choice = new ColumnChoice(Map.of(), everyColumn, Set.of(), Set.of(accepted));
        var rows = new CsvRows(text, new TableOptions(null, choice, TableOptions.DEFAULT.times()), Targets.SHOP);
        return FileCheck.run(
                List.of(new SharedValues(rows.header(), new Sightings(new ExternalSort(1 << 20)), _ -> true)), rows);
    }
}

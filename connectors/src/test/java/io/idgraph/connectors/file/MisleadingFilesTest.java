package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.EventFormat;
import io.idgraph.graph.identifier.Normalisation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that look sound, but would merge strangers or split people if they were believed. */
class MisleadingFilesTest {
    private static final String HASH = "5f70bf18a086007016e948b04aed3b82103a36bea41755b6cddfaf10ace3c6ef";

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(strings = {"tenant", "Tenant ID", "tenant_name", "tenant_key", "Tenant Slug"})
    void aRowOfAnotherTenantIsRefused(String column) throws IOException {
        String file = column + ",login\nshop,a\n,b\nbank,c\n";
        Rows rows = csv(file);

        assertThat(rows.next().identifiers()).containsExactly("login:a");
        assertThat(rows.next().identifiers()).containsExactly("login:b");
        assertThat(((Row.Unusable) rows.next()).reason()).contains("\"bank\"", "--ignore '" + column + "'");
        assertThat(csv(column + ",login\n7,c", new ColumnChoice(Map.of(), Set.of(), Set.of(column), Set.of()))
                        .next()
                        .identifiers())
                .containsExactly("login:c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0x%S", "\\x%s", "\\\\x%s", "X'%S'", "sha256:%s", "b'%s'"})
    void aHashIsReadAsDatabasesPrintIt(String form) throws IOException {
        String dashed = HexFormat.ofDelimiter("-")
                .withUpperCase()
                .formatHex(HexFormat.of().parseHex(HASH));

        assertThat(csv("email_sha256,phone_sha256,cookie\n" + form.formatted(HASH) + "," + dashed + ",0x" + HASH)
                        .next()
                        .identifiers())
                .containsExactly("email_sha256:" + HASH, "phone_sha256:" + HASH, "cookie:0x" + HASH);
    }

    @ParameterizedTest
    @CsvSource({
        "GB, 7911123456,  +447911123456",
        "GB, 1614960123,  +441614960123",
        "GB, 7911123456.0, +447911123456",
        "AU, 412345678,   +61412345678",
        "AU, 298765432,   +61298765432",
        "FR, 612345678,   +33612345678",
        "JP, 9012345678,  +819012345678",
        "DE, 15123456789, +4915123456789",
        "DE, 89123456,    89123456",
        "DE, 3012345678,  3012345678",
        "AT, 6641234,     6641234",
        "AU, 98765432,    98765432",
        "GB, 4960123,     4960123",
        "US, 4155552671,  4155552671",
        "IN, 9876543210,  9876543210"
    })
    void aLostZeroIsPutBackOnlyWhereNoLocalNumberLooksTheSame(String region, String cell, String phone)
            throws IOException {
        var rows = new CsvRows(
                text("phone\n" + cell),
                TableOptions.DEFAULT,
                new Target("shop", () -> new Normalisation(region, false)));

        assertThat(rows.next().identifiers()).containsExactly("phone:" + phone);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 17, 18, 22})
    void idsThatASpreadsheetHasZeroedStopTheImport(int digits) throws IOException {
        String whole = rows("login", 30, _ -> id(digits));
        String zeroed = rows("login", 30, _ -> id(15) + "0".repeat(digits - 15));

        assertThat(objections(csv(whole))).isEmpty();
        assertThat(objections(csv(zeroed))).singleElement().asString().contains("\"login\"", "line 2", "--round-ids");
        assertThat(objections(csv(zeroed, new ColumnChoice(Map.of(), Set.of(), Set.of(), Set.of("login")))))
                .isEmpty();
    }

    @Test
    void soDoIdsThatJavaScriptHasRounded() throws IOException {
        String lines = rows(
                "",
                30,
                _ -> "{\"userId\":"
                        + BigDecimal.valueOf(Double.parseDouble(id(18))).toBigInteger() + "}");

        assertThat(FileCheck.run(
                        List.of(new ZeroedIds(new Fields.InJson(Set.of()))),
                        new JsonLines(text(lines), EventFormat.SEGMENT, Targets.SHOP)))
                .hasSize(1);
    }

    @Test
    void butNotOneBusyUserWhoseIdEndsInZeros() throws IOException {
        assertThat(objections(csv(rows("login", 100, i -> i % 10 > 0 ? "123456789012345000" : id(18)))))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"email, buyer%d@x.org", "phone, +1415555%04d"})
    void aLoginThatServesManyPeopleIsStaff(String type, String contact) throws IOException {
        String sales = rows("user_id," + type, 12, i -> "clerk" + i % 3 + "," + contact.formatted(i));

        assertThat(objections(csv(sales))).singleElement().asString().contains("--ignore 'user_id'");
    }

    @Test
    void butNotAFewCustomersWithManyAddressesNorAPlaceholder() throws IOException {
        assertThat(objections(csv(rows(
                        "user_id,email", 90, i -> (i < 10 ? "u" : i < 70 ? "guest" : "u" + i) + ",a" + i + "@x.org"))))
                .isEmpty();
    }

    @Test
    void staffAreFoundInASmallFileInAPartOfALargeOneAndAmongEmails() throws IOException {
        assertThat(objections(csv(rows("user_id,email", 6, i -> "clerk" + i % 2 + ",a" + i + "@x.org"))))
                .hasSize(1);
        assertThat(objections(csv(
                        rows("user_id,email", 100, i -> (i % 4 == 0 ? "clerk" : "u" + i) + ",a" + i + "@x.org"))))
                .singleElement()
                .asString()
                .contains("login:clerk has 25");
        assertThat(objections(csv(rows("email,phone", 9, i -> "rep" + i % 2 + "@x.org,+1415555200" + i))))
                .singleElement()
                .asString()
                .contains("--ignore 'email'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id,customer_code,email",
                "user_id,person_id,email",
                "user_id,register_id,email",
                "User Email,Invitee Email,Phone",
                "user_email,contact_email,phone"
            })
    void aUserBesideSomebodyElseIsAskedAbout(String header) {
        assertThatThrownBy(() -> csv(header + "\n")).hasMessageContaining("--ignore '" + header.split(",", 2)[0] + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"brand", "store_id", "_shop", "Website ID"})
    void brandsThatNumberTheirCustomersSeparatelyStopTheImport(String column) throws IOException {
        String header = column + ",customer_id,email";
        String brands = rows(header, 4000, i -> "b" + i / 2000 + "," + (1 + i % 2000) + ",a" + i + "@x.org");
        String branches =
                rows(header, 40, i -> "b" + i / 20 + "," + (1 + i % 20) + ",a" + (i == 0 ? 99 : i % 20) + "@x.org");

        assertThat(objections(csv(brands)))
                .singleElement()
                .asString()
                .contains("line 2002", "--ignore '" + column + "'");
        assertThat(objections(csv(brands, new ColumnChoice(Map.of(), Set.of(), Set.of(column), Set.of()))))
                .isEmpty();
        assertThat(objections(csv(branches))).isEmpty();
        assertThat(objections(csv(header + "\nShop,1,a@x.org\nbank,2,b@x.org"))).hasSize(1);
    }

    @Test
    void soDoTheyInJsonLines() throws IOException {
        String lines = rows(
                "",
                2,
                i -> "{\"userId\":7,\"context\":{\"brand\":%1$d},\"traits\":{\"email\":\"a%1$d@x.org\"}}".formatted(i));

        assertThat(FileCheck.run(
                        List.of(new Brands("shop", new Fields.InJson(Set.of()), new Sightings())), segment(lines)))
                .singleElement()
                .asString()
                .contains("--ignore 'context.brand'");
        assertThat(FileCheck.run(
                        List.of(new Brands("shop", new Fields.InJson(Set.of()), new Sightings())),
                        segment(lines, "context.brand")))
                .isEmpty();
    }

    @Test
    void aLineOfAnotherTenantIsRefusedUnderAnyName() throws IOException {
        assertThat(((Row.Unusable) segment("{\"tenantId\":\"bank\"}").next()).reason())
                .contains("--ignore 'tenantId'");
        assertThat(segment("{\"context\":{\"tenant\":\"bank\"}}").next()).isInstanceOf(Row.Unusable.class);
        assertThat(List.of(
                        segment("{\"tenantId\":\"bank\"}", "tenantId").next(),
                        segment("{\"tenantId\":\"shop\"}").next(),
                        segment("{\"properties\":{\"tenant_id\":7}}").next()))
                .hasOnlyElementsOfType(Row.Json.class);
    }

    @Test
    void commentsAboveJsonLinesAreSkipped() throws IOException {
        String file = "# Exported today\n\n// by hand\n{\"userId\":\"a\"}";

        assertThat(text(file).looksLikeJson()).isTrue();
        assertThat(segment(file).next().line()).isEqualTo(4);
        assertThat(text("#id,email\n{6BA7B810-9DAD},a@x.org").looksLikeJson()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"-12345678901234%d0000", "0012345678901234%d000", "64001%d0000000"})
    void idsAreZeroedWithASignWithPaddingAndByWayOfAnExponent(String id) throws IOException {
        assertThat(objections(csv(rows("login", 3, i -> id.formatted(i + 1))))).hasSize(1);
    }

    @Test
    void exactDoublesStopTheImportOnlyIfTheyJoinPeople() throws IOException {
        long first = 1_234_567_890_123_456_768L;

        assertThat(objections(csv(rows("login,email", 30, i -> (first + 4096L * (i / 2)) + ",a" + i + "@x.org"))))
                .singleElement()
                .asString()
                .contains("several emails", "--round-ids");
        assertThat(objections(csv(rows(
                        "login,email", 30, i -> (first + 4096L * Math.max(i, 1)) + ",a" + i + "@x.org"))))
                .isEmpty();
    }

    @Test
    void andInAPartOfAFileOrInTwoRows() throws IOException {
        assertThat(objections(csv(rows("login", 30, i -> i < 6 ? id(15) + "000" : id(18)))))
                .hasSize(1);
        assertThat(objections(csv(rows("login,email", 2, i -> "123456789012345000,a" + i + "@x.org"))))
                .hasSize(1);
        assertThat(objections(csv(rows("login", 5000, i -> Long.toString(700_000_000_000L + i)))))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1-Mar", "Mar-01", "3/1/2026", "1.23457e17"})
    void anIdThatBecameADateOrAnExponentIsRefused(String id) throws IOException {
        assertThat(((Row.Unusable) csv("login\n" + id).next()).reason()).contains(id, "as text");
    }

    @Test
    void aDecimalColumnsZerosAreTakenOff() throws IOException {
        assertThat(csv("login\n48211.000000").next().identifiers()).containsExactly("login:48211");
    }

    @ParameterizedTest
    @ValueSource(strings = {"p:", "whatsapp:", "="})
    void soIsAVendorsMarkBeforeAPhone(String mark) throws IOException {
        assertThat(csv("phone\n" + mark + "+441614960123").next().identifiers()).containsExactly("phone:+441614960123");
    }

    private static Rows segment(String lines, String... ignored) throws IOException {
        return new JsonLines(text(lines), EventFormat.SEGMENT, Routing.allTo(Targets.SHOP), Set.of(ignored), () -> {});
    }

    private String id(int digits) {
        return random.ints(digits - 1, 0, 10).mapToObj(Integer::toString).collect(joining("", "7", ""));
    }

    private static String rows(String header, int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(joining("\n", header + "\n", "\n"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"context_traits_email", "context_traits_phone", "traits_email"})
    void traitsBesideAGroupsIdMayBeTheCompanys(String column) throws IOException {
        assertThatThrownBy(() -> csv("user_id,group_id," + column + "\nada,co-77,\n"))
                .hasMessageContainingAll("the company's", "--ignore '" + column + "'");
        assertThatThrownBy(() -> csv("user_id,context_library_env," + column + "\nada,browser,\n"))
                .hasMessageContainingAll("the company's", "--ignore '" + column + "'");
        assertThat(csv("user_id,context_group_id," + column + "\nada,co-77,\n").next())
                .isInstanceOf(Row.Link.class);
    }

    private static List<String> objections(CsvRows rows) throws IOException {
        return FileCheck.run(
                List.of(
                        new ZeroedIds(rows.header()),
                        new StaffLogins(rows.header()),
                        new Brands("shop", new Fields.InJson(Set.of()), new Sightings())),
                rows);
    }

    private static CsvRows csv(String file) throws IOException {
        return csv(file, ColumnChoice.KNOWN);
    }

    private static CsvRows csv(String file, ColumnChoice columns) throws IOException {
        return new CsvRows(text(file), new TableOptions(null, columns, TableOptions.DEFAULT.times()), Targets.SHOP);
    }

    private static TextFile text(String file) throws IOException {
        return new TextFile(new ByteArrayInputStream(file.getBytes(UTF_8)), UTF_8);
    }
}

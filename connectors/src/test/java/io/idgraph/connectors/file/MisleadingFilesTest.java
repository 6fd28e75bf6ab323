package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.EventFormat;
import io.idgraph.graph.identifier.Spelling;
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
    @ValueSource(strings = {"tenant", "Tenant ID", "tenant_name"})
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
                text("phone\n" + cell), CsvOptions.DEFAULT, new Target("shop", () -> new Spelling(region, false)));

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
                        List.of(ZeroedIds.inJson()), new JsonLines(text(lines), EventFormat.SEGMENT, Targets.SHOP)))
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

    private String id(int digits) {
        return random.ints(digits - 1, 0, 10).mapToObj(Integer::toString).collect(joining("", "7", ""));
    }

    private static String rows(String header, int count, IntFunction<String> row) {
        return IntStream.range(0, count).mapToObj(row).collect(joining("\n", header + "\n", "\n"));
    }

    private static List<String> objections(CsvRows rows) throws IOException {
        return FileCheck.run(List.of(ZeroedIds.inCsv(rows.header()), new StaffLogins(rows.header())), rows);
    }

    private static CsvRows csv(String file) throws IOException {
        return csv(file, ColumnChoice.KNOWN);
    }

    private static CsvRows csv(String file, ColumnChoice columns) throws IOException {
        return new CsvRows(text(file), new CsvOptions(null, columns, CsvOptions.DEFAULT.times()), Targets.SHOP);
    }

    private static TextFile text(String file) throws IOException {
        return new TextFile(new ByteArrayInputStream(file.getBytes(UTF_8)), UTF_8);
    }
}

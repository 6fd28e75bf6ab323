package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CsvRowsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "login,email\n007,zoë@example.com\n",
                "login,email\r\n007,zoë@example.com",
                "login,email\r007,zoë@example.com\r",
                "\uFEFFLogin;EMAIL\n007;zoë@example.com\n;\n\n",
                "\"login\"\t\"email\"\n\"007\"\t\"zoë@example.com\"\n",
                " login | email \n 007 | zoë@example.com \n",
                "login,email,,\n\n=\"007\",zoë@example.com,,\nlogin,email,,\n",
                "sep=;\nlogin;email\n007;zoë@example.com\n",
                "Customers,\nMarch, 2026\n,\nlogin,email\n007,zoë@example.com\n",
                "login,email,phone,device\n007,zoë@example.com,#N/A,Err:502\n",
                "login,email,device,cookie\n007,zoë@example.com,#Н/Д,#HIÁNYZIK\n",
                "login,email,device,cookie\n007,zoë@example.com,#N/DISP,#Num!\n",
                "login,email,device,cookie\n007,zoë@example.com,#Error,#Deleted\n",
                "login,email,device,cookie\n007,zoë@example.com,Fehler:502,Erro:502\n",
                "login,email\n007,zoë@example.com,\nLOGIN,Email\n"
            })
    void readsFilesAsSpreadsheetsSaveThem(String file) throws IOException {
        assertThat(read(file)).singleElement().asString().endsWith(" 0 [login:007, email:zoë@example.com]");
    }

    @Test
    void readsOtherEncodingsByTheirMarkOrByNameAndNeverGuesses() throws IOException {
        String file = "login\nzoë\n";
        assertThat(read(("\uFEFF" + file).getBytes(UTF_16LE), UTF_8, TableOptions.DEFAULT))
                .containsExactly("2 0 [login:zoë]");
        assertThat(read(file.getBytes(ISO_8859_1), ISO_8859_1, TableOptions.DEFAULT))
                .containsExactly("2 0 [login:zoë]");
        assertThat(read(file.getBytes(ISO_8859_1), UTF_8, TableOptions.DEFAULT))
                .containsExactly("2 column 1: " + TextFile.WRONG_ENCODING);
    }

    @Test
    void refusesDamagedRowsByTheLineOnWhichTheyStart() throws IOException {
        List<String> rows = read("""
                login,phone,ts

                "a
                b",,
                c,4.15556E+09,
                d,,01/02/2026
                Doe, Jane,,x
                ,,0
                e,(415) 555-0123,
                Total: 6 rows
                """);

        assertThat(rows)
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("3 column 1: the cell runs over several lines"),
                        row -> assertThat(row).startsWith("5 column 2: a spreadsheet has rounded"),
                        row -> assertThat(row)
                                .startsWith("6 cannot read the time")
                                .contains("--time-format"),
                        row -> assertThat(row).startsWith("7 column 4: a value under no column name"),
                        row -> assertThat(row).isEqualTo("8 the row has no identifier"),
                        row -> assertThat(row).isEqualTo("9 0 [login:e, phone:(415) 555-0123]"),
                        row -> assertThat(row).startsWith("10 the line has no delimiter"));
    }

    @Test
    void renamesAndIgnoresColumns() throws IOException {
        TableOptions options = new TableOptions(
                null,
                new ColumnChoice(Map.of("e-mail", "email", "Seen at", "ts"), Set.of(), Set.of("notes"), Set.of()),
                new Times("dd.MM.yyyy HH:mm", ZoneId.of("Europe/Berlin")));
        String file = "E-Mail;Notes;Seen at;email\na@x.org;\"two\nlines\";01.01.2026 01:00;b@x.org\n";

        assertThat(read(file.getBytes(UTF_8), UTF_8, options))
                .containsExactly("2 1767225600000 [email:a@x.org, email:b@x.org]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1767225600000",
                "2026-01-01",
                "2026-01-01 00:00",
                "2026-01-01T00:00:00.000Z",
                "2026-01-01T05:30:00+05:30",
                "2026-01-01 02:00:00+02",
                "2026-01-01 00:00:00 UTC"
            })
    void readsUnambiguousTimes(String time) throws IOException {
        assertThat(read("login,ts\na," + time)).containsExactly("2 1767225600000 [login:a]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1767225600", "46023", "20260101", "202601011030", "2026-02-30", "1/1/26", "1.76723E+12"})
    void refusesTimesThatWouldBeMisread(String time) throws IOException {
        assertThat(read("login,ts\na," + time))
                .singleElement()
                .asString()
                .contains(time)
                .doesNotContain("login:a");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''                      | line 1: found no header",
                "Name,Plan/ada,pro       | line 1: no column of identifiers is known or named among \"Name\", \"Plan\"",
                "User Name,Signup Method/ada,google/ben,email | line 1: no column of identifiers",
                "Method/google/email/apple | line 1: no column of identifiers",
                "a,b,c/u1,login,email    | line 1: no column of identifiers",
                "u1,ada@example.com      | line 1: this row holds data",
                "web,2026-03-01 18:01:12,view/web,2026-03-01 18:02:12,login | line 1: this row holds data",
                "web,2026-03-01 18:02:12,login/web,2026-03-01 18:03:12,view | line 1: this row holds data",
                "ts                      | no column of identifiers",
                "user_id,email,User ID   | could be the login",
                "user_id,customer_id     | --column 'customer_id=login'",
                "login,email,user_id     | could be the login",
                "user_id,email,buyer_id  | the member of staff",
                "User ID,Email,Customer: ID | the member of staff",
                "user_email,customer_email | --ignore 'user_email'",
                "email,user_id,location_id,source_name | --ignore 'user_id'",
                "Email,Phone,Mobile      | --column 'Phone=phone' or --ignore 'Phone'",
                "Telephone,Cell Phone    | a whole office's number",
                "email,name,Email        | several columns are named \"Email\"",
                "login,phone,name,phone  | several columns are named \"phone\"",
                "login,cookie/a,b/cookie,login/c,d | line 3: this header differs from the first",
                "login,note,email/a,,b/Email,Plan,user_id | line 3: this header differs from the first",
                "user_id,email,name/1,a@x.org,Ann/order_id,email,total | line 3: this header differs from the first",
                "user_id,email,name/1,a@x.org,Ann/customer_id,email,2026 spend | line 3: this header differs from the first",
                "login,ts,TS             | at most one ts",
                "login,email/a,b/c,\"d/e | line 3: a quoted cell does not end"
            })
    void stopsWithTheCauseWhenItCannotGoOn(String file, String message) {
        assertThatThrownBy(() -> read(file.replace('/', '\n')))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            email  | mailto:rui@example.com                      | email:rui@example.com
            email  | Vale, Rui <rui@example.com>;                | email:rui@example.com
            email  | rui@example.com; R <r@example.org>          | email:rui@example.com, email:r@example.org
            email  | \u202arui@example.com\u202c\u200b         | email:rui@example.com
            email  | mia shop@example.com                        | email:mia shop@example.com
            login  | '6400100200301                              | login:6400100200301
            login  | 48211.0                                     | login:48211
            login  | 12345678901234567.0                         | login:12345678901234567.0
            login  | \uff11\uff10\uff10                       | login:100
            login  | 1.2                                         | login:1.2
            login  | '-Kq2x                                      | login:-Kq2x
            email  | '+tag@example.com                           | email:+tag@example.com
            login  | ObjectId("5f1d7f3e")                        | login:5f1d7f3e
            login  | {"$oid": "5f1d7f3e"}                        | login:5f1d7f3e
            login  | NumberLong(17)                              | login:17
            device | UUID('6ba7b810')                            | device:6ba7b810
            cookie | b'c1'                                       | cookie:c1
            phone  | \uff0803\uff091234\u30fc5678               | phone:03 1234 5678
            phone  | +44\u221220\u22127946\u22120958             | phone:+44 20 7946 0958
            cookie | %22c1%22                                    | cookie:c1
            cookie | \\"c1\\"                                | cookie:c1
            phone  | '+14155550101                               | phone:+14155550101
            phone  | +4401614960123                              | phone:+441614960123
            phone  | +390236618300                               | phone:+390236618300
            phone  | 4155550101.0                                | phone:4155550101
            """)
    void repairsWhatLeavesNoDoubt(String type, String cell, String expected) throws IOException {
        assertThat(read(type + "\n\"" + cell.replace("\"", "\"\"") + '"')).containsExactly("2 0 [" + expected + "]");
    }

    @Test
    void refusesARowWhoseValuesHaveMovedOneColumnOn() throws IOException {
        assertThat(read("Name,login,Note\nAda,u1,\nDoe, Jane,u2,\n"))
                .satisfiesExactly(
                        row -> assertThat(row).isEqualTo("2 0 [login:u1]"),
                        row -> assertThat(row).contains("quote any cell"));
    }

    @Test
    void aShiftedFirstRowDoesNotExcuseLaterOnes() throws IOException {
        assertThat(read("name,login,cookie,email\nLee, Ines,17,c1,i@x.org\nRay, Ann,18,c2,\n"))
                .hasSize(2)
                .allMatch(row -> row.contains("quote any cell"));
    }

    @Test
    void refusesRowsThatAreCutShortOrBrokenInTwo() throws IOException {
        assertThat(read("login,address,phone,email\n17,4 Mill Lane\nFlat 2,,a@x.org\n12"))
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("2 the row has 2 cells and the header 4"),
                        row -> assertThat(row).startsWith("3 the row has 3 cells"),
                        row -> assertThat(row).startsWith("4 the line has no delimiter"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2\tfine\tb@x.org\n"})
    void refusesASkippedCellThatStrayQuotesMadeOfRows(String between) throws IOException {
        assertThat(read("login\tnote\temail\n1\t\"Never\ta@x.org\n" + between + "3\tthe 12\"\tc@x.org\n"))
                .singleElement()
                .asString()
                .contains("lines that look like rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"firm,login,email/\",1,a@x.org/\",2,b@x.org", "login,email,firm/1,a@x.org,\"/2,b@x.org,\""})
    void strayQuotesAreFoundInTheFirstAndLastColumn(String file) throws IOException {
        assertThat(read(file.replace('/', '\n'))).singleElement().asString().contains("2 lines that look like rows");
    }

    @Test
    void columnsOfOneNameAreReadOnTheUsersWord() throws IOException {
        var named = new ColumnChoice(Map.of("email", "email"), Set.of(), Set.of(), Set.of());

        assertThat(read("email,note,email,note\na@x.org,,b@x.org,", named))
                .containsExactly("2 0 [email:a@x.org, email:b@x.org]");
    }

    @Test
    void strayQuotesAreFoundThoughEachCommaHasASpace() throws IOException {
        assertThat(read("login, note, email\n1, \"Never, a@x.org\n3, the 12\", c@x.org\n"))
                .singleElement()
                .asString()
                .contains("lines that look like rows");
    }

    @Test
    void aFormsLabelsAsValuesAreNoHeader() throws IOException {
        assertThat(read("login,email,phone,device\n1010,Email,Phone,\nada,,,mobile\ncus_N10,email,,\n"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"#ABCDEF", "#ada", "#1042", "user:502"})
    void anIdThatOnlyResemblesAFormulasErrorIsRead(String id) throws IOException {
        assertThat(read("login\n" + id)).containsExactly("2 0 [login:" + id + "]");
    }

    @Test
    void anAddressOfSeveralLinesIsNoRow() throws IOException {
        assertThat(read("login,address,email\n1,\"4, Mill Lane\nFlat 2, Leeds\",a@x.org\n"))
                .containsExactly("2 0 [login:1, email:a@x.org]");
    }

    @Test
    void readsAShopsTillOnlyIfItIsNamed() throws IOException {
        byte[] file = "Email,Employee,Location,Device ID\na@x.org,Pat,High Street,3".getBytes(UTF_8);
        var named = new ColumnChoice(Map.of("Device ID", "device"), Set.of(), Set.of(), Set.of());

        assertThat(read(file, UTF_8, TableOptions.DEFAULT)).containsExactly("2 0 [email:a@x.org]");
        assertThat(read(file, UTF_8, new TableOptions(null, named, TableOptions.DEFAULT.times())))
                .containsExactly("2 0 [email:a@x.org, device:3]");
    }

    @ParameterizedTest
    @CsvSource({
        "HH:mm z, 10:00 IST,",
        "HH:mm z, 10:00 BST,",
        "HH:mm z, 10:00 CST,",
        "hh:mm,   10:00,",
        "HH:mm z, 10:00 UTC, 1782900000000",
        "HH:mm z, 10:00 GMT, 1782900000000",
        "HH:mm z, 15:30 +05:30, 1782900000000",
        "HH:mm z, 12:00 Europe/Berlin, 1782900000000",
        "hh:mm a, 10:00 AM, 1782900000000"
    })
    void guessesNeitherAZoneFromLettersNorAHalfOfTheDay(String pattern, String time, Long expected) {
        var times = new Times("yyyy-MM-dd " + pattern, ZoneId.of("UTC"));

        assertThat(times.millis("2026-07-01 " + time))
                .isEqualTo(expected == null ? OptionalLong.empty() : OptionalLong.of(expected));
    }

    @Test
    void takesNoRowOfTotalsForAPerson() throws IOException {
        assertThat(read("login,email,Spent\nTotal,t@x.org,1\nTotal,,1\nTotal,2,1"))
                .containsExactly(
                        "2 0 [login:Total, email:t@x.org]", "3 this is a row of totals", "4 this is a row of totals");
    }

    @Test
    void readsOnlyTheLoginThatItIsGivenAndPassesAnIndexAndALongName() throws IOException {
        var given = new ColumnChoice(Map.of("user_id", "login"), Set.of(), Set.of(), Set.of());

        assertThat(read(",Customer ID,\"Why did\nyou join?\",user_id\n0,17,-,42\n", given))
                .containsExactly("3 0 [login:42]");
    }

    @Test
    void readsWhatTheUserNamesAndNamesEveryMistakeAtOnce() throws IOException {
        byte[] file = "Email,Phone,Record ID,Card,2nd\na@x.org,1,7,10.045,x".getBytes(UTF_8);
        var chosen = new ColumnChoice(Map.of(), Set.of("email", "record id"), Set.of(), Set.of("Card"));
        assertThat(read(file, UTF_8, new TableOptions(null, chosen, TableOptions.DEFAULT.times())))
                .containsExactly("2 0 [email:a@x.org, record_id:7, card:10.045]");

        var wrong = new ColumnChoice(Map.of("Mail", "email"), Set.of("2nd", "Fax"), Set.of(), Set.of());
        assertThatThrownBy(() -> read(file, UTF_8, new TableOptions(null, wrong, TableOptions.DEFAULT.times())))
                .hasMessageContainingAll("no column is named \"Mail\", \"Fax\"", "give \"2nd\" a type");
    }

    @Test
    void aLoginColumnThatTheUserNamesIsNeverSkipped() {
        byte[] file = "user_id,customer_id\n1,2".getBytes(UTF_8);
        var chosen = new ColumnChoice(Map.of(), Set.of(), Set.of(), Set.of("customer_id"));

        assertThatThrownBy(() -> read(file, UTF_8, new TableOptions(null, chosen, TableOptions.DEFAULT.times())))
                .hasMessageContaining("each of \"user_id\", \"customer_id\" could be the login");
    }

    @ParameterizedTest
    @ValueSource(strings = {"event,event_text", "path,url", "name,id"})
    void thePropertiesInSegmentsTableOfAnEventAreNotTheSenders(String marks) throws IOException {
        assertThat(read("received_at," + marks + ",user_id,anonymous_id,context_traits_email,email,phone_number,login\n"
                        + "1,x,x,ann,c,ann@x.org,bob@x.org,+14155550152,bob"))
                .containsExactly("2 0 [login:ann, cookie:c, email:ann@x.org]");
    }

    @Test
    void aTableThatMayBeOfScreensOrOfIdentifiesIsReadOnlyAsTheUserSays() throws IOException {
        String file = "id,received_at,user_id,anonymous_id,name,email\nm,1,ann,c,Invite,bob@x.org";

        assertThatThrownBy(() -> read(file)).hasMessageContainingAll("--ignore 'email'", "--column 'email=email'");
        assertThat(read(file, new ColumnChoice(Map.of(), Set.of(), Set.of("email"), Set.of())))
                .containsExactly("2 0 [login:ann, cookie:c]");
        assertThat(read(file, new ColumnChoice(Map.of("email", "email"), Set.of(), Set.of(), Set.of())))
                .containsExactly("2 0 [login:ann, cookie:c, email:bob@x.org]");
        assertThat(read("received_at,user_id,email\n1,ann,a@x.org")).containsExactly("2 0 [login:ann, email:a@x.org]");
    }

    @Test
    void aPhoneBesideAMobileIsReadIfTheUserNamesIt() throws IOException {
        assertThat(read("Phone,Mobile\n1,2", new ColumnChoice(Map.of("Phone", "phone"), Set.of(), Set.of(), Set.of())))
                .containsExactly("2 0 [phone:1, phone:2]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"order_id,email", "\nb2b_id,email", "order_id,email,address1"})
    void stopsAtTheHeaderOfAFileThatWasJoinedOn(String second) {
        assertThatThrownBy(() -> read("user_id,email\n17,a@x.org" + second + "\n17,b@x.org"))
                .hasMessageContaining("this header differs");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id,email\n17,a@x.orguser_id,email\n18,b@x.org",
                "user_id,email,name,channel\n17,a@x.org,Doe, Jo,email\n18,b@x.org,,"
            })
    void goesOnAfterARowThatIsOnlyTooWide(String file) throws IOException {
        assertThat(read(file)).hasSize(2).endsWith("3 0 [login:18, email:b@x.org]");
    }

    @Test
    void readsJoinedFilesThatEachHaveAByteOrderMarkAndQuotes() throws IOException {
        String file = "\uFEFF\"login\",\"email\"\r\n\"%s\",\"%<s@x.org\"\r\n";

        assertThat(read(file.formatted("a") + file.formatted("b")))
                .containsExactly("2 0 [login:a, email:a@x.org]", "4 0 [login:b, email:b@x.org]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Name,Email/Joe,email/Ann,a@x.org", "Email,Phone/,mobile/a@x.org,", "Email/e-mail/a@x.org"})
    void goesOnAfterAWordThatSomebodyTypedIntoAForm(String file) throws IOException {
        assertThat(read(file.replace('/', '\n'))).endsWith("3 0 [email:a@x.org]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[Confidential] Customers", "Customers, January 2026", "{Draft} Customers"})
    void aTitleMayHaveBracketsOrAComma(String title) throws IOException {
        String file = title + "\n\nFirst,Last,Email\nAda,Byron,a@x.org";

        assertThat(new TextFile(new ByteArrayInputStream(file.getBytes(UTF_8)), UTF_8).looksLikeJson())
                .isFalse();
        assertThat(read(file)).containsExactly("4 0 [email:a@x.org]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"user_id", "anonymous_id", "device_id"})
    void stopsAtASecondHeaderWhoseRowNumbersHaveNoName(String first) {
        assertThatThrownBy(() -> read(first + ",email\n1,a@x.org\n,email\n0,b@x.org\n1,c@x.org"))
                .hasMessageContaining("this header differs");
    }

    @Test
    @ExpectedToFail(value = "a file that was cut inside login 9995 is the same", withExceptions = AssertionError.class)
    void readsAWholeLastRowWithTheShortestLoginAndNoLineBreak() throws IOException {
        assertThat(read("email,login\n" + "a@x.org,1000\n".repeat(30) + "b@x.org,999"))
                .last()
                .asString()
                .contains("login:999");
    }

    @Test
    void refusesACutLoginThatIsAsLongAsOneAbove() throws IOException {
        assertThat(read("email,login\nc@x.org,17\n" + "a@x.org,1206\n".repeat(30) + "b@x.org,12"))
                .last()
                .asString()
                .doesNotContain("login:12");
    }

    @Test
    void saysThatAColumnInAFoldersNameCannotBeRead() {
        var choice = new ColumnChoice(Map.of("dt", "ts"), Set.of(), Set.of(), Set.of(), Set.of("dt"));

        assertThatThrownBy(() -> read("login\na", choice)).hasMessageContainingAll("\"dt\"", "folder");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void refusesALastRowThatIsCutInsideItsLogin(String lineBreak) throws IOException {
        String above = ("Customers//note,email,login/" + ",a@x.org,1206/".repeat(20) + "\"two/lines\",b@x.org,")
                .replace("/", lineBreak);

        assertThat(read(above + "12").getLast()).contains("cut short");
        assertThat(read(above + "12" + lineBreak).getLast()).contains("login:12");
        assertThat(read(above + "1207").getLast()).contains("login:1207");
        assertThat(read(above + "12" + lineBreak + ",c@x.org,1208"))
                .hasSize(22)
                .allMatch(row -> row.contains("login:12"));
    }

    @Test
    void aMissingQuoteCannotSwallowAHugeFile() {
        String file = "login\n\"open\n" + "row\n".repeat(TextFile.ROW_CHARS_MAX);

        assertThatThrownBy(() -> read(file)).hasMessageStartingWith("line 2: the row is over a million");
    }

    private static List<String> read(String file, ColumnChoice columns) throws IOException {
        return read(file.getBytes(UTF_8), UTF_8, new TableOptions(null, columns, TableOptions.DEFAULT.times()));
    }

    private static List<String> read(String file) throws IOException {
        return read(file.getBytes(UTF_8), UTF_8, TableOptions.DEFAULT);
    }

    private static List<String> read(byte[] file, Charset encoding, TableOptions options) throws IOException {
        Rows rows = new CsvRows(new TextFile(new ByteArrayInputStream(file), encoding), options, Targets.SHOP);
        List<String> described = new ArrayList<>();
        for (Row row = rows.next(); row != null; row = rows.next()) {
            described.add(row.line() + " "
                    + (row instanceof Row.Link link
                            ? link.event().ts() + " " + link.event().identifiers()
                            : ((Row.Unusable) row).reason()));
        }
        return described;
    }
}

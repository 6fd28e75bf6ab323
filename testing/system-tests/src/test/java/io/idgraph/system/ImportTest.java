package io.idgraph.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class ImportTest {
    @TempDir
    Path directory;

    @Test
    void importsASpreadsheetAndNeverUndoesARetractionOnASecondRun() throws IOException {
        Tenant tenant = SharedCluster.newTenant("sheet", Map.of("phone_region", "US"));
        String sheet = "\uFEFFLogin;Email;Phone\r\n007;Ada@Example.com;(415) 555-2671\r\n;;\r\n008;NULL;\r\n";

        Run first = importing("sheet", sheet).succeeded();
        assertThat(first.out()).startsWith("2 events: 2 applied; 1 value ignored");
        assertThat(first.err()).contains("line 4: ignored email:NULL");
        assertThat(membersOf(tenant, "login:007"))
                .containsExactlyInAnyOrder("login:007", "email:ada@example.com", "phone:+14155552671");

        tenant.send(List.of(Event.unlink("u", "login:007", "email:ada@example.com", "phone:+14155552671")));
        assertThat(importing("sheet", sheet).succeeded().out()).startsWith("2 events: 1 applied, 1 stale");
        assertThat(tenant.resolve("login:007").orElseThrow().size()).isEqualTo(1);
    }

    @Test
    void namesEachRefusedLineAndSavesTheRest() throws IOException {
        Tenant tenant = SharedCluster.newTenant("lines", Map.of());

        Run run = importing("lines", """
                {"ts": 1, "identifiers": ["login:a", "cookie:a"]}

                {"ts": 1, "identifiers": ["login:b"
                {"op": "merge", "identifiers": ["login:c"]}
                {"ts": 1, "identifiers": ["login:d"]}
                """);

        assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
        assertThat(run.out()).startsWith("4 events: 2 applied, 2 refused");
        assertThat(run.err().lines().filter(line -> line.contains("refused")).map(line -> line.split(":", 2)[0]))
                .containsExactly("line 3", "line 4");
        assertThat(tenant.info().identifiers()).isEqualTo(3);
    }

    @Test
    void savesAndReportsWhatCameBeforeABrokenQuote() throws IOException {
        Tenant tenant = SharedCluster.newTenant("broken", Map.of());

        Run run = importing("broken", "login\na\nb\n\"c\nd\n");

        assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(run.err()).contains("Stopped after line 3", "line 4: a quoted cell does not end");
        assertThat(tenant.info().identifiers()).isEqualTo(2);
    }

    @Test
    void joinsPeopleOnlyThroughColumnsThatItKnowsOrIsGiven() throws IOException {
        Tenant tenant = SharedCluster.newTenant("plans", Map.of());
        String sheet = "E-mail,crm_id,Plan\na@x.org,1,free\nb@x.org,1,\nc@x.org,2,free\n";

        assertThat(importing("plans", sheet).succeeded().err())
                .contains("\"E-mail\" as email", "Skipping \"crm_id\", \"Plan\"");
        assertThat(tenant.info().profiles()).isEqualTo(3);

        importing("plans", sheet, "--only", "E-mail,crm_id", "--confirmed").succeeded();
        assertThat(tenant.resolve("email:a@x.org").orElseThrow().size()).isEqualTo(3);
        assertThat(tenant.info().profiles()).isEqualTo(2);
    }

    @Test
    void sendsNothingOfAFileWithANamedColumnThatWouldMergeStrangers() throws IOException {
        Tenant tenant = SharedCluster.newTenant("shared-plans", Map.of());
        String sheet = "email,crm_id,Plan\na@x.org,1,free\nb@x.org,1,\nc@x.org,2,free\n";

        Run refused = importing("shared-plans", sheet, "--only", "email,crm_id,plan");

        assertThat(refused.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(refused.err())
                .contains("lines 2, 4", "--ignore \"Plan\"", "--accept \"Plan\"")
                .doesNotContain("column \"crm_id\"");
        assertThat(tenant.info().identifiers()).isZero();

        importing("shared-plans", sheet, "--only", "email,crm_id", "--accept", "plan", "--confirmed")
                .succeeded();
        assertThat(tenant.info().profiles()).isEqualTo(1);
    }

    @Test
    void sendsNothingOfAFileWhoseDevicesAreModels() throws IOException {
        Tenant tenant = SharedCluster.newTenant("models", Map.of());

        Run run = importing("models", "anonymous_id,device\na,mobile\nb,mobile\nc,mobile\nd,mobile\ne,mobile\n");

        assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(tenant.info().identifiers()).isZero();
    }

    @Test
    void aDryRunJudgesByTheTenantsRegionAndSendsNothing() throws IOException {
        Tenant tenant = SharedCluster.newTenant("dry", Map.of("phone_region", "AU"));

        Run run = importing("dry", "login,phone\na,02 9876 5432\nb,9876 5432\n(not set),\n", "--dry-run");

        assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
        assertThat(run.out()).contains("2 to import, 1 refused. Values ignored: 2");
        assertThat(run.err()).contains("line 3: ignored phone:9876 5432: incomplete_phone", "line 4: refused");
        assertThat(tenant.info().identifiers()).isZero();
    }

    @Test
    void aDryRunRefusesWhatTheImportWould() throws IOException {
        SharedCluster.newTenant("dry-json", Map.of());
        String events = """
                {"identifiers": ["login:a"]}
                {"ts": "2999-01-01T00:00:00Z", "identifiers": ["login:a"]}
                {"op": "unlink", "identifiers": ["login:a", "cookie:c"]}
                {"ts": 1767225600000, "identifiers": ["login:a"], "score": NaN}
                """;

        Run dry = importing("dry-json", events, "--dry-run");

        assertThat(dry.err().lines()).hasSize(3);
        assertThat(importing("dry-json", events).err().lines().filter(line -> line.startsWith("line")))
                .containsExactlyElementsOf(dry.err().lines().toList());
    }

    @Test
    void anUnlinkReachesThePhoneThatItsLinkStored() throws IOException {
        Tenant tenant = SharedCluster.newTenant("repaired-unlink", Map.of("phone_region", "US"));
        String pair = "\"identifiers\": [\"login:ines\", \"phone:'+14155550141\"]}";

        importing("repaired-unlink", "{\"ts\": 1767225600000, " + pair + "\n{\"op\": \"unlink\", \"id\": 1, " + pair)
                .succeeded();

        assertThat(tenant.info().profiles()).isEqualTo(2);
    }

    @Test
    void readsEveryMemberOfAGzipFile() throws IOException {
        Tenant tenant = SharedCluster.newTenant("members", Map.of());

        importingGzip("members", gzip("login\na\n") + gzip("b\nc\n")).succeeded();

        assertThat(tenant.info().identifiers()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"header", "content", "end"})
    void sendsNothingOfAGzipFileWhoseLaterMemberIsDamaged(String part) throws IOException {
        Tenant tenant = SharedCluster.newTenant("damaged-" + part, Map.of());
        String later = gzip("bob,cookie-of-bob\n" + "eve,cookie-of-eve\n".repeat(10_000));
        String damaged = switch (part) {
            case "header" -> "x" + later.substring(1);
            case "content" -> later.replace("of-bob", "of-ada");
            default -> later.substring(0, later.length() - 4);
        };

        Run run = importingGzip("damaged-" + part, gzip("login,cookie\nada,cookie-of-ada\n") + damaged);

        assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(tenant.info().identifiers()).isZero();
        assertThat(run.err()).contains("is not whole, valid gzip");
    }

    @Test
    void sendsNothingOfDamagedGzipFromANamedPipe() throws Exception {
        Tenant tenant = SharedCluster.newTenant("damaged-pipe", Map.of());
        Path pipe = directory.resolve("pipe.gz");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        String damaged = gzip("login,cookie\n" + "eve,cookie-of-eve\n".repeat(20_000) + "bob,cookie-of-bob\n")
                .replace("of-bob", "of-eve");
        var writing = new FutureTask<>(() -> Files.writeString(pipe, damaged, ISO_8859_1));
        Thread.ofPlatform().daemon().start(writing);

        Run run = Run.onSharedCluster("import", pipe.toString(), "--tenant", "damaged-pipe");

        writing.get();
        assertThat(tenant.info().identifiers()).isZero();
        assertThat(run.err()).contains("is not whole, valid gzip");
    }

    @Test
    void sendsNothingOfAPipeWhoseSecondBrandComesLate() throws Exception {
        Tenant tenant = SharedCluster.newTenant("brands-pipe", Map.of());
        Path pipe = directory.resolve("pipe.csv");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        var rows = new StringBuilder("brand,customer_id,email\n");
        for (int i = 0; i < 20_000; i++) {
            rows.append("b" + i / 10_000 + "," + (1 + i % 10_000) + ",a" + i + "@x.org\n");
        }
        var writing = new FutureTask<>(() -> Files.writeString(pipe, rows));
        Thread.ofPlatform().daemon().start(writing);

        Run run = Run.onSharedCluster("import", pipe.toString(), "--tenant", "brands-pipe");

        writing.get();
        assertThat(tenant.info().identifiers()).isZero();
        assertThat(run.err()).contains("--ignore 'brand'");
    }

    /** A second system's customer 17 is byte for byte the first one's change of address. */
    @Test
    void oneLoginInTwoConfirmedFilesIsOnePersonUnlessTheSecondHasATypeOfItsOwn() throws IOException {
        Tenant tenant = SharedCluster.newTenant("two-numberings", Map.of());
        importing("two-numberings", "user_id,email\n17,ines@example.com\n").succeeded();

        importing("two-numberings", "customer_id,email\n17,omar@example.org\n", "--column", "customer_id=crm_id")
                .succeeded();
        importing("two-numberings", "customer_id,email\n17,ines@example.org\n", "--confirmed")
                .succeeded();

        assertThat(membersOf(tenant, "login:17"))
                .containsExactlyInAnyOrder("login:17", "email:ines@example.com", "email:ines@example.org");
    }

    @Test
    void asksAboutAPhoneBesideAMobile() throws IOException {
        Tenant tenant = SharedCluster.newTenant("switchboard", Map.of());
        String sheet = "Email,Phone,Mobile\nines@example.com,+14155550141,\n,+14155550141,+14155550152\n";

        Run asked = importing("switchboard", sheet);
        assertThat(asked.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(asked.err()).contains("--column 'Phone=phone' or --ignore 'Phone'");
        assertThat(tenant.info().identifiers()).isZero();

        importing("switchboard", sheet, "--ignore", "Phone").succeeded();
        assertThat(tenant.info().profiles()).isEqualTo(2);
    }

    /** These rows are as much a customer and her own call as two colleagues. */
    @Test
    void aPhoneIntroducesItsOnlyLoginAndEmail() throws IOException {
        Tenant tenant = SharedCluster.newTenant("only-phone", Map.of("weak_joins", "first"));

        importing("only-phone", "user_id,email,phone\n,ines@example.com,+14155550141\nines,,+14155550141\n")
                .succeeded();

        assertThat(tenant.info().profiles()).isOne();
    }

    @Test
    void refusesTheLinesOfOtherTenantsAlsoInADryRun() throws IOException {
        Tenant tenant = SharedCluster.newTenant("brand-a", Map.of());
        String lines = """
                {"tenant": "brand-a", "ts": 1, "identifiers": ["login:7", "cookie:a"]}
                {"tenant": "brand-b", "ts": 1, "identifiers": ["login:7", "cookie:b"]}
                """;

        for (Run run : List.of(importing("brand-a", lines, "--dry-run"), importing("brand-a", lines))) {
            assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
            assertThat(run.err()).contains("line 2: refused (other_tenant)").doesNotContain("line 1");
        }
        assertThat(membersOf(tenant, "login:7")).containsExactlyInAnyOrder("login:7", "cookie:a");
    }

    @Test
    void sendsNothingOfAFileWithRoundedIdsUnlessTheyAreVouchedFor() throws IOException {
        Tenant tenant = SharedCluster.newTenant("rounded", Map.of());
        String sheet = "login,cookie\n412345678901234000,a\n412345678901234000,b\n512345678901234000,c\n";

        assertThat(importing("rounded", sheet).exitCode()).isEqualTo(Exit.FAILED);
        assertThat(tenant.info().identifiers()).isZero();

        importing("rounded", sheet, "--round-ids").succeeded();
    }

    @Test
    void aRepairedPhoneMeetsTheOneThatAnApplicationSent() throws IOException {
        Tenant tenant = SharedCluster.newTenant("lost-zero", Map.of("phone_region", "AU"));
        tenant.send(List.of(Event.link(1, "phone:0412 345 678", "cookie:c")));

        importing("lost-zero", "login,mobile\nann,412345678\n").succeeded();

        assertThat(membersOf(tenant, "login:ann")).contains("cookie:c");
    }

    @Test
    void sendsNothingOfAFileWhoseLoginsAreOtherPeoplesInTheTenant() throws IOException {
        Tenant tenant = SharedCluster.newTenant("other-numbering", Map.of());
        importing("other-numbering", customers(9_900, 10_000, "shop")).succeeded();

        Run refused = importing("other-numbering", customers(0, 10_000, "crm"));

        assertThat(refused.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(refused.err()).contains("--column 'user_id=", "--new-emails");
        assertThat(tenant.info().identifiers()).isEqualTo(200);

        importing("other-numbering", customers(9_900, 10_000, "crm"), "--column", "user_id=crm_id")
                .succeeded();
        assertThat(tenant.info().profiles()).isEqualTo(200);
    }

    @Test
    void checksJsonLinesAsItDoesCsv() throws IOException {
        Tenant tenant = SharedCluster.newTenant("json-numbering", Map.of());
        IntFunction<String> identifies = logins -> IntStream.range(0, 12)
                .mapToObj(i -> "{\"type\":\"identify\",\"userId\":\"u%d\",\"traits\":{\"email\":\"p%d@s%d.org\"}}"
                        .formatted(i % logins, i, logins))
                .collect(Collectors.joining("\n"));
        importing("json-numbering", identifies.apply(12), "--format=segment").succeeded();

        assertThat(importing("json-numbering", identifies.apply(13), "--format=segment")
                        .err())
                .contains("--new-emails");
        assertThat(importing("json-numbering", identifies.apply(3), "--format=segment")
                        .err())
                .contains("--accept 'login'");
        assertThat(tenant.info().identifiers()).isEqualTo(24);

        importing("json-numbering", identifies.apply(3), "--format=segment", "--accept=login")
                .succeeded();
    }

    @Test
    void unconfirmedEmailsShowStaffWhereTheRulesDoNotHoldThem() throws IOException {
        SharedCluster.newTenant("trusting", Map.of("confirm_emails", false));
        String sales = IntStream.range(0, 12)
                .mapToObj("{\"ts\":1,\"identifiers\":[\"login:clerk\",\"email:p%d@x.org\"]}"::formatted)
                .collect(Collectors.joining("\n"));

        assertThat(importing("trusting", sales).err()).contains("--accept 'login'");
    }

    @Test
    void takesChangesOfAddressAmongKnownOnesOrOnTheUsersWord() throws IOException {
        Tenant tenant = SharedCluster.newTenant("moved", Map.of());
        importing("moved", customers(0, 30, "old")).succeeded();

        importing("moved", customers(0, 10, "new") + customers(10, 30, "old"), "--confirmed")
                .succeeded();
        importing("moved", customers(10, 14, "new"), "--confirmed").succeeded();
        importing("moved", customers(14, 30, "new"), "--new-emails", "--confirmed")
                .succeeded();

        assertThat(List.of(tenant.info().profiles(), tenant.info().identifiers()))
                .containsExactly(30L, 90L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void comparesAnAddressWithItsHash(boolean areOneIdentifier) throws IOException {
        String name = "hashed-" + areOneIdentifier;
        SharedCluster.newTenant(name, Map.of("hashed_emails", areOneIdentifier));
        importing(name, customers(0, 10, "shop")).succeeded();
        importing(name, hashedCustomers(10, 20, "shop")).succeeded();

        assertThat(importing(name, hashedCustomers(0, 10, "crm")).exitCode()).isEqualTo(Exit.FAILED);
        assertThat(importing(name, customers(10, 20, "crm")).exitCode()).isEqualTo(Exit.FAILED);
        importing(name, hashedCustomers(0, 10, "shop")).succeeded();
        importing(name, customers(10, 20, "shop")).succeeded();
    }

    @Test
    void aFillerIsNotAnotherEmail() throws IOException {
        SharedCluster.newTenant("till", Map.of());
        importing("till", customers(0, 10, "shop")).succeeded();

        importing("till", customers(0, 10, "shop").replaceAll("shop\\d@x.org", "noemail@shop.com"))
                .succeeded();
    }

    @Test
    void aKeyThatIsNotToldWhyPairsAreHeldStillLearnsOfConfirmed() throws IOException {
        String key = SharedCluster.newTenant("held-blindly", Map.of())
                .keys()
                .create("write", "")
                .key();

        Run run = importingWithKey("held-blindly", key, "user_id,email\n17,ines@x.org\n17,omar@x.org\n");

        assertThat(run.succeeded().out()).contains("Rows with held pairs: 1.", "--confirmed");
    }

    @Test
    void aKeyThatCannotReadStillImports() throws IOException {
        Tenant tenant = SharedCluster.newTenant("write-only", Map.of());

        Run run =
                importingWithKey("write-only", tenant.keys().create("write", "").key(), customers(0, 10, "shop"));

        assertThat(run.succeeded().err()).contains("not compared");
        assertThat(tenant.info().profiles()).isEqualTo(10);
    }

    @Test
    void aDryRunComparesLoginsThoughItsFirstNodeIsDead() throws IOException {
        Tenant tenant = SharedCluster.newTenant("dry-numbering", Map.of());
        importing("dry-numbering", customers(0, 10, "shop")).succeeded();
        Path file = Files.writeString(directory.resolve("file"), customers(0, 10, "crm"));
        String key = tenant.keys().create("read", "").key();

        try (var unlistening = new Socket()) {
            unlistening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String urls = "http://127.0.0.1:%d,%s"
                    .formatted(
                            unlistening.getLocalPort(), SharedCluster.cluster().url(0));
            // The client may pick either node first.
            for (int again = 0; again < 8; again++) {
                Run run = Run.of(
                        "import", file.toString(), "-t", "dry-numbering", "--url", urls, "--key", key, "--dry-run");

                assertThat(run.err()).contains("--new-emails");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"--time-zone=Asia/Tokyo", "--time-format=yyyy-dd-MM"})
    void doesNotPassOverWhatItIsToldOfTheTimesInJson(String option) throws IOException {
        String event = "{\"userId\": \"a\", \"timestamp\": \"2026-01-02 10:00:00\"}";

        assertThat(importing("nobody", event, "--format=segment", option).err()).contains("only for CSV");
    }

    @Test
    void saysHowToMakeAMissingTenant() throws IOException {
        assertThat(importing("nobody", "login\na\n").err()).contains("idgraph tenant create nobody");
    }

    private static List<String> membersOf(Tenant tenant, String identifier) {
        return tenant.resolveAll(List.of(identifier), true)
                .getFirst()
                .orElseThrow()
                .identifiers();
    }

    private static String customers(int from, int to, String system) {
        return IntStream.range(from, to)
                .mapToObj(number -> "u%1$d,%2$s%1$d@x.org\n".formatted(number, system))
                .collect(Collectors.joining("", "user_id,email\n", ""));
    }

    private static String hashedCustomers(int from, int to, String system) {
        return Pattern.compile("\\w+@x.org")
                .matcher(customers(from, to, system).replace("email", "email_sha256"))
                .replaceAll(address -> DigestUtils.sha256Hex(address.group()));
    }

    /** One member, a character for each byte. It is not compressed, so that a test can edit its content. */
    private static String gzip(String content) throws IOException {
        var stored = new GzipParameters();
        stored.setCompressionLevel(Deflater.NO_COMPRESSION);
        var member = new ByteArrayOutputStream();
        try (var out = new GzipCompressorOutputStream(member, stored)) {
            out.write(content.getBytes(ISO_8859_1));
        }
        return member.toString(ISO_8859_1);
    }

    private Run importingGzip(String tenant, String bytes) throws IOException {
        Path file = Files.writeString(directory.resolve("file.gz"), bytes, ISO_8859_1);
        return Run.onSharedCluster("import", file.toString(), "--tenant", tenant);
    }

    private Run importingWithKey(String tenant, String key, String content) throws IOException {
        Path file = Files.writeString(directory.resolve("file"), content);
        String url = SharedCluster.cluster().url(0).toString();
        return Run.of("import", file.toString(), "-t", tenant, "--url", url, "--key", key);
    }

    private Run importing(String tenant, String content, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("file"), content);
        return Run.onSharedCluster(
                Stream.concat(Stream.of("import", file.toString(), "--tenant", tenant), Stream.of(options))
                        .toArray(String[]::new));
    }
}

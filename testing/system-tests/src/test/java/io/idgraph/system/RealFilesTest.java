package io.idgraph.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files as vendors and spreadsheets write them, and the people who come out. All values are invented. */
@ExtendWith(SharedCluster.class)
class RealFilesTest {
    private static final AtomicInteger TENANTS = new AtomicInteger();
    private static final int FULL_WIDTH = 360;

    @TempDir
    Path directory;

    private Tenant tenant;

    /** A ~ ends a line. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            # region | profiles | identifiers | what is said | file
            US | 2 | 5 | "user_id" as login | anonymous_id,user_id,email~c,u1,a@example.com~c,u2,b@example.org
            US | 1 | 2 | "phone_number" as phone | email_address,phone_number~A@Example.com,(415) 555-0101~a@example.com,+14155550101
            US | 2 | 2 | Skipping "Id", "AccountId" | Id,AccountId,Email~003a,001z,a@example.com~003b,001z,b@example.com
            US | 4 | 4 | placeholder | login,email~(not set),a@example.com~(not set),b@example.com~{{id}},c@example.com~{{id}},d@example.com
            US | 4 | 4 | placeholder | login,email,phone~,b@example.org,999-999-9999~u7,,999-999-9999~u8,na@na.com,~,na@na.com,415-555-0104
            US | 1 | 4 | Reading | cookie,email~c1,n@example.com~c2,\ufeffn@example.com~c3,n@example.com\u200b\u00a0
            US | 2 | 6 | Reading | cookie,email~c1,mailto:r@example.com~c2,R <r@example.com>~c3,"r@example.com, v@example.org"~c4,v@example.org;
            US | 1 | 3 | "Customer ID" as login | Customer ID,Email,Phone~'64001,a@example.com,'+14155550101~64001,a@example.com,+14155550101
            GB | 1 | 5 | Reading | cookie,phone~c1,+44 (0)161 496 0123~c2,0044 161 496 0123~c3,0161 496 0123~c4,+4401614960123
            DE | 1 | 3 | Reading | cookie,phone~c1,015123456789~c2,15123456789.0
            DE | 2 | 3 | incomplete_phone | cookie,phone~c1,089123456~c2,89123456.0
            AU | 2 | 2 | incomplete_phone | cookie,phone~c1,9876 5432~c2,9876 5432
            US | 1 | 2 | thousands separators | login;email~10045;a@example.com~10 045;a@example.com~10.045;a@example.com~\uff11\uff10\uff10\uff14\uff15;a@example.com
            US | 2 | 3 | Reading | login,email~u1,old@example.com~u1,new@example.com
            """)
    void csv(String region, long profiles, long identifiers, String said, String file) throws IOException {
        Run run = importing(region, file.replace('~', '\n'));

        assertThat(run.err()).contains(said);
        assertThat(List.of(tenant.info().profiles(), tenant.info().identifiers()))
                .containsExactly(profiles, identifiers);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            6 | cookie,email~c1,mailto:r@example.com~c2,R <r@example.com>~c3,"r@example.com, v@example.org"~c4,v@example.org;
            3 | login,email~u1,old@example.com~u1,new@example.com
            """)
    void secondEmailsLinkIfConfirmed(long identifiers, String file) throws IOException {
        importing("US", file.replace('~', '\n'), "--confirmed").succeeded();

        assertThat(List.of(tenant.info().profiles(), tenant.info().identifiers()))
                .containsExactly(1L, identifiers);
    }

    @Test
    void twoAccountsWithOneHashedEmailStayApart() throws IOException {
        importing("US", "customer_id,email_sha256\n1,%1$s\n2,%1$s\n".formatted("ca97".repeat(16)))
                .succeeded();

        assertThat(List.of(tenant.info().profiles(), tenant.info().held())).containsExactly(2L, 1L);
    }

    @Test
    void quotesAreTakenOffAndHideNoPlaceholder() throws IOException {
        importing("US", """
                {"ts": 1, "identifiers": ["cookie:c1"]}
                {"ts": 2, "identifiers": ["login:u1", "cookie:\\"c1\\""]}
                {"ts": 3, "identifiers": ["login:u2", "cookie:%22null%22", "uid2:optout"]}
                {"ts": 4, "identifiers": ["email:s@example.org", "cookie:%22null%22", "uid2:optout"]}
                {"ts": 5, "identifiers": ["login:u3", "cookie:%22c3%22"]}
                {"op": "unlink", "id": "x", "identifiers": ["login:u3", "cookie:%22c3%22"]}
                """).succeeded();

        assertThat(Stream.of("cookie:c1", "login:u2", "login:u3", "cookie:c3").map(this::size))
                .containsExactly(2L, 1L, 1L, 1L);
    }

    @Test
    void aUserIdThatWentThroughAFloatIsTheSameLogin() throws IOException {
        importing("US", """
                {"type": "identify", "timestamp": 1, "userId": "48211", "anonymousId": "ios"}
                {"type": "identify", "timestamp": 2, "userId": "48211.0", "anonymousId": "droid"}
                {"type": "identify", "timestamp": 3, "userId": 48211.0, "anonymousId": "web"}
                """, "--format", "segment").succeeded();

        assertThat(size("login:48211")).isEqualTo(4);
    }

    /** Two people share a value in every column but those that are their own, which a * marks. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            *Customer ID,First Name,*Email,Accepts Email Marketing,Default Address Phone,*Phone,Accepts SMS Marketing,Tags
            *Email,Klaviyo ID,*Phone Number,Email Marketing Consent,Organization,$source,Last Open
            Record ID,*Email,Email Domain,*Phone Number,Contact owner,Associated Company IDs,Last marketing email name
            Id,AccountId,OwnerId,ReportsToId,*MobilePhone,Fax,AssistantPhone,*Email,EmailBouncedReason,CreatedById
            id,received_at,*anonymous_id,*user_id,*email,context_ip,context_device_model,context_library_name,timestamp
            """)
    void aFullWidthExportNeedsNoOption(String vendorsColumns) throws IOException {
        List<String> columns = new ArrayList<>(List.of(vendorsColumns.split(",", -1)));
        IntStream.range(columns.size(), FULL_WIDTH).forEach(i -> columns.add("Custom field (" + i + ")?"));
        Stream<String> rows = Stream.of(1, 2)
                .map(person -> columns.stream().map(name -> cell(name, person)).collect(joining(",")));

        importing("US", String.join(",", columns).replace("*", "") + rows.collect(joining("\r\n", "\r\n", "")))
                .succeeded();

        assertThat(tenant.info().profiles()).isEqualTo(2);
        assertThat(tenant.info().identifiers())
                .isEqualTo(2
                        * columns.stream().filter(name -> name.startsWith("*")).count());
    }

    private static String cell(String column, int person) {
        if (!column.startsWith("*")) {
            return "\"shared, on\ntwo lines\"";
        }
        return column.contains("Phone")
                ? "'+1415555010" + person
                : column.contains("mail") ? person + "@example.com" : "'70" + person;
    }

    private long size(String identifier) {
        return tenant.resolve(identifier).orElseThrow().size();
    }

    private Run importing(String region, String content, String... options) throws IOException {
        String name = "real-" + TENANTS.incrementAndGet();
        tenant = SharedCluster.newTenant(name, Map.of("phone_region", region));
        Path file = Files.writeString(directory.resolve("file"), content);
        return Run.onSharedCluster(
                Stream.concat(Stream.of("import", file.toString(), "--tenant", name), Stream.of(options))
                        .toArray(String[]::new));
    }
}

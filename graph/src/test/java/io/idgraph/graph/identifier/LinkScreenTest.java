package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that links leave out. Each must still normalise, so that one which is stored can be read and unlinked. */
class LinkScreenTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(not set)",
                "(null)",
                "<NA>",
                "[REDACTED]",
                "(nicht festgelegt)",
                "?",
                ".",
                "***",
                "\u2014",
                "{{user_id}}",
                "u-{{id2}}",
                "${user.id}",
                "*|UNIQID|*",
                "user_id",
                "userId",
                "$USER_ID",
                "#NV",
                "#WERT!",
                "#DIV/0!",
                "NaT",
                "\\N",
                "System.Object",
                "System.Collections.Generic.List`1[System.String]",
                "xxxx",
                "-999",
                "optout",
                "OPT-OUT",
                "Opted_Out",
                "opt%20out",
                "no consent",
                "$posthog_cookieless",
                "$posthog_cklsh",
                "$RETRIEVING",
                "$ERROR",
                "020000000000",
                "02:00:00:00:00:00",
                "02-00-00-00-00-00",
                "00:00:00:00:00:00",
                "%22null%22",
                "%2522null%2522",
                "\\\"undefined\\\"",
                "%5Bobject%20Object%5D",
                "\"(not set)\"",
                "null\u200b",
                "ffffffff-ffff-ffff-ffff-ffffffffffff",
                "noemail@gmail.com",
                "Deleted User",
                "ANONYMISED",
                "redacted for privacy",
                "0.0.0.0",
                "deleted@site.invalid",
                "{\"_U\":0,\"_V\":0,\"_W\":null,\"_X\":null}",
                "{\"_40\": 0, \"_65\": 1, \"_55\": \"a7\", \"_72\": null}",
                "{\"isFulfilled\":false,\"isRejected\":false}",
                "{\"__zone_symbol__state\":null,\"__zone_symbol__value\":[]}",
                "%7B%22_x%22%3A0%7D",
                "Promise { <pending> }",
                "Instance of 'Future<String?>'",
                "<coroutine object device_id at 0x7f3a2c1b9e40>",
                "<bound method User.get_id of <User 1>>",
                "#<User:0x000055d0>",
                "function getId() { [native code] }",
                "() => id2",
                "kotlin.Unit",
                "Optional.empty",
                "java.util.concurrent.CompletableFuture@5ca881b5[Not completed]",
                "com.google.android.gms.tasks.zzw@a1b2c3d",
                "DeferredCoroutine{Active}@4f1e",
                "__GAID__",
                "__IDFA_MD5__",
                "{sha1_idfa}",
                "[IDFA_MD5]",
                "%ADID%",
                "%click_id%",
                "##IDFA##",
                "$IDFA",
                "$(ADID)",
                "{0}",
                "%s",
                "%(uid)s",
                "%!s(<nil>)",
                "user_undefined",
                "auth0|undefined",
                "gid://shopify/Customer/null",
                "None-None",
                "nullnull",
                "GA1.2.undefined",
                "{uid2}",
                "__IMEI1__",
                "%recipient.id%",
                "%1$s",
                "Future<String>",
                "[B@1b6d3586",
                "HASH(0x55d0c8a1b2c8)",
                "Resource id #3",
                "TypeError: id is not a function",
                "Liquid error: internal",
                "NSNull",
                "Former member",
                "GDPR_ERASED",
                "Gel\u00f6schter Benutzer",
                "Guest Customer",
                "{00000000-0000-0000-0000-000000000000}",
                "2147483647",
                "9223372036854775807",
                "-2147483648",
                "0xD41D8CD98F00B204E9800998ECF8427E",
                "\\xda39a3ee5e6b4b0d3255bfef95601890afd80709",
                "1B2M2Y8AsgTpgAmY7PhCfg==",
                "sha256:e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
                "D4-1D-8C-D9-8F-00-B2-04-E9-80-09-98-EC-F8-42-7E",
                "0x0000000000000000000000000000000000000000"
            })
    void leavesOutPlaceholdersOfAnyType(String value) {
        for (String type : List.of("login:", "uid2:", "cookie:")) {
            assertThat(linkFlaw(type + value, "US")).isEqualTo(Flaw.PLACEHOLDER);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            email:noemail@gmail.com              | PLACEHOLDER
            email:No.Email@shop.co.uk            | PLACEHOLDER
            email:na@na.com                      | PLACEHOLDER
            email:j***@gmail.com                 | PLACEHOLDER
            email:mia shop@example.com           | INVALID_EMAIL
            email:mailto:rui@example.com         | INVALID_EMAIL
            email:Rui Vale <rui@example.com>     | INVALID_EMAIL
            email:a@example.com,b@example.org    | INVALID_EMAIL
            email:a@example.com.b@example.org    | INVALID_EMAIL
            email:rui@example.com;               | INVALID_EMAIL
            email:rui@example.com.               | INVALID_EMAIL
            email:\ufeffnia@example.com          | INVISIBLE_CHARACTER
            email:nia@example.com\u200b          | INVISIBLE_CHARACTER
            login:\u202a17\u202c                 | INVISIBLE_CHARACTER
            email:"rui@example.com"              | QUOTED
            cookie:"7c1e5b0a"                    | QUOTED
            cookie:%227c1e5b0a%22                | QUOTED
            login:'6400100200301                 | QUOTED
            login:'-Kq2x                         | QUOTED
            login:'@ada                          | QUOTED
            login:ObjectId("5f1d7f3e")           | QUOTED
            login:Optional(17)                   | QUOTED
            login:{'$oid': '5f1d7f3e'}           | QUOTED
            login:b'17'                          | QUOTED
            email:anonymized@example.com         | PLACEHOLDER
            email:gdpr-anonymized@shop.com       | PLACEHOLDER
            email:customer@anonymized.local      | PLACEHOLDER
            login:1.23457e17                     | FLOATING_POINT
            login:48211.000000                   | FLOATING_POINT
            email:anonym@shop.de                 | PLACEHOLDER
            email:Deleted.User@shop.de           | PLACEHOLDER
            email:u7@anonymous.INVALID           | PLACEHOLDER
            email_sha256:ada@example.com         | INVALID_HASH
            email_sha256:Binary                  | INVALID_HASH
            email_sha256:1bc29b36f623ba82aaf6724fd3b16718     | INVALID_HASH
            phone_sha256:6ba7b810-9dad-11d1-80b4-00c04fd430c8 | INVALID_HASH
            phone_sha256:0x5f70bf18a086007016e948b04aed3b82103a36bea41755b6cddfaf10ace3c6ef | INVALID_HASH
            login:48211.0                        | FLOATING_POINT
            login:6.4001E+12                     | FLOATING_POINT
            login:6,4001E12                      | FLOATING_POINT
            login:1.2345678E7                    | FLOATING_POINT
            """)
    void namesTheFlaw(String text, Flaw expected) {
        assertThat(linkFlaw(text, "US")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "login:Nat",
                "login:'t Hooft",
                "login:_ada_",
                "login:__proto__",
                "login:__ada_b__",
                "login:__x9__",
                "login:$ADA",
                "login:$DAVID",
                "login:john.a.doe@dcb",
                "login:anna.null",
                "login:2147483646",
                "email:user@shop.com",
                "login:function",
                "login:Promise",
                "login:Long (Ann)",
                "login:ann@corp",
                "login:{\"id\":7}",
                "login:[1042]",
                "wallet:0x52908400098527886E0F7030069857D2E4169EE7",
                "email:gdpr@shop.de",
                "email:deleted7@shop.de",
                "login:test",
                "login:x",
                "login:xavier",
                "login:user_id7",
                "login:#1001",
                "login:#ada",
                "login:auth0|5f7c",
                "login:11111111",
                "login:a b",
                "login:o'brien",
                "login:100%",
                "login:System",
                "login:\u674e",
                "login:1e5",
                "login:-42",
                "login:\u0645\u06cc\u200c\u062e",
                "login:\ud83d\ude00",
                "device:{6BA7B810-9DAD-11D1-80B4-00C04FD430C8}",
                "cookie:GA1.2.1234567890.1700000000",
                "cookie:1234567890.1700000000",
                "cookie:s%3Aabc",
                "email:null@example.com",
                "email:na@university.edu",
                "email:o'brien+a=b@example.com",
                "email:zo\u00eb@b\u00fccher.example"
            })
    void passesValuesThatMayBeSomebodys(String text) {
        assertThat(linkFlaw(text, "US")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            US | 999-999-9999     | PLACEHOLDER
            US | 2147483647       | PLACEHOLDER
            US | +11234567890     | PLACEHOLDER
            GB | 07777 777777     | PLACEHOLDER
            US | 212-555-0101     |
            GB | +4401614960123   | TRUNK_ZERO
            GB | +44 0161 496 0123 |
            GB | +390236618300    |
            GB | +442079460958    |
            DE | 15123456789.0    | FLOATING_POINT
            AU | 9876 5432        | INCOMPLETE_PHONE
            AU | (02) 9876 5432   |
            GB | 496 0123         | INCOMPLETE_PHONE
            GB | 0161 496 0123    |
            GB | 44 161 496 0123  |
            JP | 3234-5678        | INCOMPLETE_PHONE
            JP | 03-3234-5678     |
            IN | 2345 6789        | INCOMPLETE_PHONE
            IN | 98765 43210      |
            BR | 98765-4321       | INCOMPLETE_PHONE
            BR | (11) 98765-4321  |
            NZ | 234 5678         | INCOMPLETE_PHONE
            NZ | 09 234 5678      |
            DE | 8912 3456        | INCOMPLETE_PHONE
            DE | 089 123456       |
            IT | 3661 8300        | INCOMPLETE_PHONE
            IT | 02 3661 8300     |
            IT | 312 345 6780     |
            SG | 9234 5678        |
            RU | 912 345-67-80    |
            """)
    void leavesOutPhonesThatAreNobodysOrMayBeAnothers(String region, String spelling, Flaw expected) {
        assertThat(linkFlaw("phone:" + spelling, region)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "None",
                "n/a",
                "(not set)",
                "optout",
                "test@test.com",
                "noemail@gmail.com",
                "+19999999999",
                "deleted@site.invalid",
                "[deleted]",
                "anonymized@example.com",
                "0000000000"
            })
    void theHashOfAPlaceholderIsAPlaceholder(String value) throws NoSuchAlgorithmException {
        byte[] sha256 = digest("SHA-256", value);
        assertThat(Stream.of(
                        HexFormat.of().formatHex(digest("MD5", value)),
                        HexFormat.of().formatHex(digest("SHA-1", value)),
                        HexFormat.of().formatHex(sha256).toUpperCase(Locale.ROOT),
                        Base64.getEncoder().encodeToString(sha256),
                        Base64.getUrlEncoder().withoutPadding().encodeToString(sha256)))
                .allMatch(hash -> linkFlaw("email_sha256:" + hash, null) == Flaw.PLACEHOLDER);
        assertThat(linkFlaw("email_sha256:" + HexFormat.of().formatHex(digest("SHA-256", "ada" + value)), null))
                .isNull();
    }

    @Test
    void everyListedFillerIsLeftOutAsAHashToo() {
        Stream<String> emails = Stream.concat(Fillers.NO_MAILBOX.stream(), Fillers.REMOVED_MAILBOX.stream())
                .flatMap(mailbox ->
                        Stream.of("@gmail.com", "@site.invalid", "@none.net").map(mailbox::concat));

        assertThat(Stream.concat(
                        emails,
                        Stream.of(Placeholders.VALUES, Fillers.WORDS, Fillers.SENTINELS)
                                .flatMap(List::stream)))
                .allSatisfy(filler -> {
                    assertThat(LinkScreen.examine(Kind.LOGIN, filler)).isEqualTo(Flaw.PLACEHOLDER);
                    assertThat(FillerDigests.contains(digest("SHA-256", filler), 0))
                            .isTrue();
                });
    }

    @Test
    void soIsTheHashOfAFillerPhoneOfAnyCountry() throws NoSuchAlgorithmException {
        assertThat(linkFlaw("phone_sha256:" + HexFormat.of().formatHex(digest("SHA-256", "+447777777777")), null))
                .isEqualTo(Flaw.PLACEHOLDER);
    }

    @Test
    void theQuickPassClearsNothingThatACloserLookWouldNot() {
        String[] types = {"email:", "login:"};
        String[] pieces = {
            "no",
            "ne",
            "Opt",
            "out",
            "na",
            "T",
            "x",
            "@",
            "@na.com",
            "@b.c",
            ".",
            "0",
            "1",
            "99",
            "-",
            "_",
            "+",
            "E",
            "/",
            ":",
            "System",
            "\"",
            "%22",
            "%",
            " ",
            "__",
            "ID",
            "MD5",
            "a.b.",
            "@1f",
            ".invalid",
            "deleted",
            "user",
            "null",
            "undefined",
            "None",
            "NaN",
            "2147483647",
            "="
        };
        Random random = new Random(1);
        Normaliser normaliser = new Normaliser(null);
        int flawed = 0;
        for (int i = 0; i < 100_000; i++) {
            StringBuilder text = new StringBuilder(types[i % 2]);
            random.ints(1 + random.nextInt(5), 0, pieces.length).forEach(piece -> text.append(pieces[piece]));
            byte[] bytes = text.toString().getBytes(UTF_8);
            if (normaliser.normalise(bytes, 0, bytes.length) == null) {
                Flaw expected = LinkScreen.examine(
                        i % 2 == 0 ? Kind.EMAIL : Kind.LOGIN, text.substring(6).strip());
                assertThat(normaliser.linkFlaw()).as("%s", text).isEqualTo(expected);
                flawed += expected == null ? 0 : 1;
            }
        }
        assertThat(flawed).isGreaterThan(5_000);
    }

    @ParameterizedTest
    @ValueSource(bytes = {0, -1})
    void leavesOutABlankDigestInBase64(byte filler) {
        byte[] digest = new byte[32];
        Arrays.fill(digest, filler);
        for (Base64.Encoder alphabet :
                List.of(Base64.getEncoder(), Base64.getUrlEncoder().withoutPadding())) {
            assertThat(linkFlaw("email_sha256:" + alphabet.encodeToString(digest), null))
                    .isEqualTo(Flaw.PLACEHOLDER);
        }
    }

    @Test
    void aStoredHashOfZerosCanBeNamedAsItIsShown() {
        Normaliser hashing = Normaliser.of(new Normalisation(null, true));
        Identifier stored = hashing.parse("email_sha256:" + Base64.getEncoder().encodeToString(new byte[32]));

        assertThat(hashing.parse(stored.toString())).isEqualTo(stored);
        assertThat(hashing.linkFlaw()).isEqualTo(Flaw.PLACEHOLDER);
    }

    private static byte[] digest(String algorithm, String value) throws NoSuchAlgorithmException {
        return MessageDigest.getInstance(algorithm).digest(value.getBytes(UTF_8));
    }

    /** No verdict may depend on how a tenant packs its emails. */
    private static Flaw linkFlaw(String text, String region) {
        Normaliser plain = Normaliser.of(new Normalisation(region, false));
        Normaliser hashing = Normaliser.of(new Normalisation(region, true));
        plain.parse(text);
        hashing.parse(text);
        assertThat(hashing.linkFlaw()).as(text).isEqualTo(plain.linkFlaw());
        return plain.linkFlaw();
    }
}

package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventParserTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String LINK = "{\"ts\":1,\"identifiers\":[\"login:a\"]}";

    @Test
    void readsEveryPartOfAnEvent() {
        Submission parsed = parse("""
                {"x":{"ts":[1,{"id":2}]},"identifiers":["cookie:c","Email:A@b.c","cookie:\\u0063"],"ts":5,"id":17}
                {"op":"unlink","id":"u\\n","identifiers":["login:a","login:\\ud83d\\ude00"]}
                """);
        assertThat(parsed.remarks()).isEmpty();
        assertThat(parsed.batch().events())
                .containsExactly(
                        new Event(Op.LINK, "17", 5, identifiers("email:a@b.c", "cookie:c")),
                        new Event(Op.UNLINK, "u\n", NOW, identifiers("login:a", "login:\ud83d\ude00"), Flags.RECEIVED));
    }

    @Test
    void onlyTrueConfirmsALinkAndOnlyThatLink() {
        Submission parsed = parse("""
                {"confirmed":true,"ts":1,"identifiers":["login:a"]}
                {"ts":1,"identifiers":["login:a"]}
                {"confirmed":"false","ts":1,"identifiers":["login:a"]}
                {"confirmed":true,"op":"block","id":"b","ts":1,"identifiers":["login:a"]}
                """);
        assertThat(parsed.batch().events())
                .extracting(event -> event.is(Flags.CONFIRMED))
                .containsExactly(true, false, false, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"@\n@", "\ufeff@\r\n\r\n@\r\n", "\n \n@\n\t\n@\n\n", "\ufeff [@ ,\n@]\n", "@@"})
    void takesEveryFraming(String framing) {
        assertThat(parse(framing.replace("@", LINK)).batch().count()).isEqualTo(2);
        assertThat(parse(framing.replace("@", LINK.replace(",", ",\n  ")))
                        .batch()
                        .count())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"ts":1,"identifiers":[                                   | MALFORMED_JSON
            {"ts":1,"identifiers":["login:b"]} x                      | MALFORMED_JSON
            17                                                        | NOT_AN_OBJECT
            {"op":"merge","ts":1,"identifiers":["login:b"]}           | UNKNOWN_OP
            {"op":"block","identifiers":["login:b"]}                  | MISSING_ID
            {"id":"\\ud800","ts":1,"identifiers":["login:b"]}         | INVALID_ID
            {"identifiers":["login:b"]}                               | MISSING_TS
            {"ts":"yesterday","identifiers":["login:b"]}              | INVALID_TS
            {"ts":1767312000001,"identifiers":["login:b"]}            | FUTURE_TS
            {"op":"unlink","id":"u","ts":1785000000,"identifiers":["x:a","x:b"]} | TS_IN_SECONDS
            {"ts":1}                                                  | NO_IDENTIFIERS
            {"ts":1,"identifiers":["login:null",7]}                   | NO_IDENTIFIERS
            {"op":"block","id":"b","identifiers":["login:b","x"]}     | INVALID_IDENTIFIER
            {"op":"unlink","id":"u","identifiers":["x:b","X: b"]}     | TOO_FEW_IDENTIFIERS
            """)
    void refusesOneLineAndKeepsItsNeighbours(String line, RefusalReason reason) {
        Submission parsed = parse(LINK + "\r\n\r\n" + line + "\r\n" + LINK);
        assertThat(parsed.eventCount()).isEqualTo(3);
        assertThat(parsed.batch().count()).isEqualTo(2);
        assertThat(parsed.remarks()).extracting(Remark::index, Remark::refusal).containsExactly(tuple(1, reason));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -1                                   | -1
            1767225600000.9                      | 1767225600000
            1.7672256E12                         | 1767225600000
            "1767225600000"                      | 1767225600000
            "2026-01-01T00:00:00Z"               | 1767225600000
            "2026-01-01t00:00:00.5z"             | 1767225600500
            "2026-01-01 05:30:00.123999+05:30"   | 1767225600123
            "2025-12-31T16:00:00-0800"           | 1767225600000
            "2025-12-31T23:59:60Z"               | 1767225600000
            "2024-02-29T00:00:00Z"               | 1709164800000
            """)
    void readsTimes(String ts, long expected) {
        assertThat(parse(LINK.replace("1", ts)).batch().events().getFirst().ts())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"2026-01-01T00:00:00\"",
                "\"2026-01-01T00:00:00.000\"",
                "\"2025-02-29T00:00:00Z\"",
                "\"2026-01-01T24:00:00Z\"",
                "\"2026-01-01\"",
                "\"\"",
                "-9223372036854775808",
                "99999999999999999999",
                "-1e999",
                "true"
            })
    void guessesNoTime(String ts) {
        assertThat(parse(LINK.replace("1", ts)).remarks().getFirst().refusal()).isEqualTo(RefusalReason.INVALID_TS);
    }

    @Test
    void leavesBrokenTextOutOfALinkInsteadOfRepairingIt() {
        byte[] body = "[{\"ts\":1,\"identifiers\":[\"x:\u00e9\",\"x:\\ud800\",\"x:\u00c1\u0081\",\"x:ok\"]}]"
                .getBytes(ISO_8859_1);
        Submission parsed = new EventParser(body, body.length, new Normalisation(null, false), NOW).nativeEvents(false);
        assertThat(parsed.batch().events().getFirst().identifiers()).isEqualTo(identifiers("x:ok"));
        assertThat(parsed.remarks().getFirst().ignored())
                .isNotEmpty()
                .allMatch(ignored -> ignored.flaw() == Flaw.INVALID_UNICODE);
    }

    @Test
    void aValueThatLinksLeaveOutCanStillBeUnlinkedAndBlocked() {
        Submission parsed = parse("""
                {"identifiers":["login:(not set)","cookie:c"],"ts":1}
                {"identifiers":["login:(not set)","email:mia shop@example.com"],"op":"unlink","id":"u"}
                {"identifiers":["phone:+19999999999"],"op":"block","id":"b"}
                {"identifiers":["login:(not set)","login:null"],"op":"block","id":"b"}
                """);
        assertThat(parsed.batch().events())
                .map(Event::identifiers)
                .containsExactly(
                        identifiers("cookie:c"),
                        identifiers("login:(not set)", "email:mia shop@example.com"),
                        identifiers("phone:+19999999999"));
        assertThat(parsed.remarks())
                .extracting(Remark::index, Remark::refusal)
                .containsExactly(tuple(0, null), tuple(3, RefusalReason.INVALID_IDENTIFIER));
    }

    @Test
    void limitsDistinctIdentifiersOnly() {
        assertThat(parse(link(100, 16)).batch().count()).isOne();
        assertThat(parse(link(17, 17)).remarks().getFirst().refusal()).isEqualTo(RefusalReason.TOO_MANY_IDENTIFIERS);
    }

    @Test
    void eventsThatNormaliseToMoreThanTheLimitAreTooLarge() {
        String tripled = Character.toString(0x1D160).repeat(42);
        String event = "{\"ts\":1,\"identifiers\":[\"login:%1$s\",\"cookie:%1$s\"]}\n".formatted(tripled);

        assertThat(parse(event.repeat(8_000)).batch().count()).isEqualTo(8_000);
        assertThatThrownBy(() -> parse(event.repeat(9_000))).isInstanceOf(RequestTooLargeException.class);
    }

    @Test
    void limitsEvents() {
        assertThat(parse((LINK + "\n").repeat(10_000)).eventCount()).isEqualTo(10_000);
        assertThatThrownBy(() -> parse((LINK + "\n").repeat(10_001))).isInstanceOf(RequestTooLargeException.class);
        assertThatThrownBy(() -> parse("x\n".repeat(10_001))).isInstanceOf(RequestTooLargeException.class);
    }

    @Test
    void refusesABodyThatCannotBeReadAtAll() {
        for (String body : List.of("[" + LINK, "[" + LINK + "]]", "a,b\n1,2", "[".repeat(100_000))) {
            assertThatThrownBy(() -> parse(body)).isInstanceOf(MalformedJsonException.class);
        }
        byte[] wide = LINK.getBytes(UTF_16);
        assertThatThrownBy(() ->
                        new EventParser(wide, wide.length, new Normalisation(null, false), NOW).nativeEvents(false))
                .hasMessageContaining("UTF-16");
    }

    private static String link(int identifiers, int distinct) {
        return IntStream.range(0, identifiers)
                .mapToObj(i -> "\"cookie:c" + i % distinct + '"')
                .collect(joining(",", "{\"ts\":1,\"identifiers\":[", "]}"));
    }

    private static List<Identifier> identifiers(String... texts) {
        return List.of(texts).stream().map(Identifier::of).toList();
    }

    private static Submission parse(String body) {
        byte[] bytes = body.getBytes(UTF_8);
        return new EventParser(bytes, bytes.length, new Normalisation(null, false), NOW).nativeEvents(false);
    }
}

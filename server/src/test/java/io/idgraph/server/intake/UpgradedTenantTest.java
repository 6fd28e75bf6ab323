package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normalisation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redelivery must not name what the release that first took the event left out. */
class UpgradedTenantTest {
    private static final long UPGRADED_AT = 5_000;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"timestamp\":4999,",
                "",
                "\"originalTimestamp\":6000,\"sentAt\":6000,\"receivedAt\":4000,",
                "\"timestamp\":86405000,"
            })
    void anEventThatMayBeFromBeforeTheUpgradeNamesOnlyWhatWasReadThen(String time) {
        Submission parsed = parse(time);

        assertThat(parsed.batch().events().getFirst().identifiers()).hasToString("[login:u]");
        assertThat(parsed.remarks().getFirst().ignored())
                .containsExactly(
                        new Remark.Ignored("cookie:p", Flaw.NOT_READ), new Remark.Ignored("device:d", Flaw.NOT_READ));
    }

    @Test
    void anEventTooLateToHaveBeenTakenThenNamesAll() {
        assertThat(parse("\"timestamp\":86405001,").batch().events().getFirst().identifiers())
                .hasToString("[login:u, email:batch@b.c, device:d, cookie:p]");
    }

    private static Submission parse(String time) {
        byte[] body = """
            {"context":{"traits":{"email":"batch@b.c"}},
             "batch":[{%s"type":"alias","userId":"u","previousId":"p","context":{"traits":{"email":""},
                       "externalIds":[{"id":"d","type":"ios.id","collection":"users"}]}}]}""".formatted(time).getBytes(UTF_8);
        return new EventParser(
                        body,
                        body.length,
                        new Recipient(
                                "t",
                                new Normalisation(null, false),
                                new Upgrades(UPGRADED_AT, UPGRADED_AT, UPGRADED_AT, UPGRADED_AT)),
                        86_410_000)
                .segmentBatch(new SegmentEnvelope(body, body.length));
    }
}

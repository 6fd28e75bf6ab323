package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.control.api.Levels;
import io.idgraph.graph.identifier.Identifier;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** An identifier changes hands after a link. At level 3 that overtakes the link's lookup, and at level 4 its resend. */
@ParameterizedClass
@CsvSource({"1, 3", "3, 3", "1, 4", "3, 4"})
class HandoverStoriesTest extends StampFixture {
    private final int level;

    HandoverStoriesTest(int partitions, int level) throws IOException {
        super(partitions);
        this.level = level;
        node.returns.put("level", level);
        node.answer("changes", given -> simulate(() -> service.changes(tenant, (long) given[1], (int) given[2])));
    }

    @Test
    void anErasedPersonsLinkDoesNotGetHerNumbersNextHolder() {
        assertNoId(stamp(link(PHONE, "cookie:c"), () -> send(op("erase", "cookie:c"), link("login:bob", PHONE))));
    }

    @Test
    void norAfterAnUnlink() {
        send(link("login:ann", EMAIL));

        assertNoId(stamp(link(EMAIL), () -> send(op("unlink", "login:ann", EMAIL), link("login:bob", EMAIL))));
    }

    @Test
    void norIfItIsSentAgainAfterTheUnlink() {
        String hers = link(PHONE, "cookie:c");
        send(hers, op("unlink", PHONE, "cookie:c"), link("login:bob", PHONE));

        JsonNode result = stamp(hers, () -> {});

        assertThat(result.get("status").textValue()).isEqualTo("stale");
        assertThat(result.get("profile_id").isNull()).as("%s", result).isTrue();
    }

    @Test
    void butHerLoginStaysHersThen() {
        String hers = link("login:ann", PHONE);
        send(hers, op("unlink", "login:ann", PHONE), link("login:bob", PHONE));

        assertThat(stamp(hers, () -> {}).get("profile_id").textValue())
                .isEqualTo(profileOf("login:ann").id());
    }

    @Test
    void norIfTheNumberKeptHerIdUntilHeCame() {
        assertNoId(
                stamp(link(PHONE, "cookie:c"), () -> send(op("unlink", PHONE, "cookie:c"), link("login:bob", PHONE))));
    }

    @Test
    void norIfHeTookOverTheNewIdOfHerBrowser() {
        send(link("login:ann", "cookie:c"));

        assertNoId(stamp(
                link("cookie:c"), () -> send(op("unlink", "login:ann", "cookie:c"), link("login:bob", "cookie:c"))));
    }

    @Test
    void norIfHeCameBeforeSheLeft() {
        send(link("login:ann", PHONE));

        assertNoId(stamp(
                link(PHONE), () -> send(op("release", "email:bob@shop.org", PHONE), op("unlink", "login:ann", PHONE))));
    }

    @Test
    void norIfHisIdSurvivedThatMerge() {
        send(link("login:bob"), link("login:ann", PHONE));

        assertNoId(stamp(link(PHONE), () -> send(op("release", "login:bob", PHONE), op("unlink", "login:ann", PHONE))));
    }

    @Test
    void butHeKeepsHisStampThen() {
        send(link("login:bob"), link("login:ann", PHONE));

        JsonNode result = stamp(
                link("login:bob"), () -> send(op("release", "login:bob", PHONE), op("unlink", "login:ann", PHONE)));

        assertThat(result.get("profile_id").textValue())
                .isEqualTo(profileOf("login:bob").id());
    }

    @Test
    void norIfTheLinkNamedTheHashOfHerAddress() {
        send(link("login:ann", EMAIL));

        assertNoId(stamp(
                link(Identifier.of(EMAIL).canonical().toString()),
                () -> send(op("unlink", "login:ann", EMAIL), link("login:bob", EMAIL))));
    }

    @Test
    void aBusyProfileKeepsItsStampWhileOthersAreErased() {
        send(link("login:eve", "cookie:e"));

        JsonNode result = stamp(
                link(PHONE, "cookie:c"),
                () -> send(op("erase", "login:eve"), link(PHONE, "cookie:d"), link("login:ann", PHONE)));

        assertThat(result.get("profile_id").textValue())
                .isEqualTo(profileOf("login:ann").id());
    }

    @Test
    void soDoesOneThatLosesAMemberAndKeepsItsId() {
        JsonNode result = stamp(
                link("login:ann", "cookie:c"),
                () -> send(op("unlink", "login:ann", "cookie:c"), link("login:ann", "cookie:d")));

        assertThat(result.get("profile_id").textValue())
                .isEqualTo(profileOf("login:ann").id());
    }

    private void assertNoId(JsonNode result) {
        assertThat(result.get("status").textValue())
                .isIn(level == Levels.THIRD ? List.of("applied") : List.of("applied", "stale", "erased"));
        assertThat(result.get("profile_id").isNull()).as("%s", result).isTrue();
    }

    private JsonNode stamp(String link, Runnable others) {
        if (level == Levels.THIRD) {
            return overtaken(link, others);
        }
        JsonNode first = resultOf(link);
        if (first.get("status").textValue().equals("applied")) {
            assertThat(first.get("profile_id").textValue())
                    .isEqualTo(profileOf(first.get("profile_of").textValue()).id());
        }
        others.run();
        return resultOf(link);
    }

    private JsonNode resultOf(String link) {
        return client.post("/v1/tenants/t/events?profiles=true", "[" + link + "]")
                .ok()
                .at("/results/0");
    }
}

package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevertedTenantTest {
    private static final Reply TOO_MANY =
            new Reply(429, "{\"error\":\"over_quota\",\"message\":\"9 lookups at once are too many\"}", "0", false);

    @AutoClose
    private final FakeNode node = new FakeNode();

    @Test
    void aRetrialThatIsRefusedAsTooLargeIsNotSentInHalves() {
        node.behaviour = call -> call.body().lines().count() > 1
                ? new Reply(413, "too large", "0", false)
                : Reply.ok("{'results':[{'status':'applied','position':1}]}");
        var hold = new Event("hold", "revert-weld-1", null, List.of("cookie:1", "cookie:2"));
        var tenant = new RevertedTenant(node.client().build().tenant("shop"));

        assertThat(tenant.sendWhole(List.of(hold, hold))).isEmpty();
        assertThat(tenant.sendWhole(List.of(hold))).isPresent();
    }

    @Test
    void lookupsThatExceedTheWholeQuotaGoInParts() {
        node.behaviour = call -> {
            List<String> profiles = Pattern.compile("cookie:\\d")
                    .matcher(call.body())
                    .results()
                    .map(cookie -> "{'profile_id':'" + cookie.group() + "'}")
                    .toList();
            return profiles.size() > 2 ? TOO_MANY : Reply.ok("{'as_of':1,'profiles':" + profiles + "}");
        };
        List<String> cookies =
                IntStream.range(0, 9).mapToObj(i -> "cookie:" + i).toList();

        assertThat(new RevertedTenant(node.client().build().tenant("shop")).profileIds(cookies))
                .map(Optional::orElseThrow)
                .isEqualTo(cookies);
    }

    @Test
    void claimsAreReadPastAnEmptyPageAndLeaveOutWhatABlockHasCut() {
        node.behaviour = call -> Reply.ok(
                call.target().contains("cursor=next")
                        ? "{'held':[{'pair':['a','b'],'was_linked':true},{'pair':['c','d'],'was_linked':false}],'cursor':null}"
                        : "{'held':[],'cursor':'next'}");

        assertThat(new RevertedTenant(node.client().build().tenant("shop"))
                        .claims()
                        .flatMap(List::stream))
                .containsExactly(List.of("c", "d"));
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 600_000})
    void timesAreRefusedWhileTheClustersClocksDifferFromThisMachines(long error) {
        node.isAskedTheTime = true;
        node.behaviour = call -> Reply.ok(
                "{'now':%d,'effective_from':1,'position':0,'events':[]}".formatted(System.currentTimeMillis() + error));
        Tenant tenant = node.client().build().tenant("shop");

        assertThat(tenant.planRevert(LogRange.ofPositions(1, 2)).entries()).isZero();
        assertThatThrownBy(() -> tenant.planRevert(LogRange.receivedBetween(Instant.EPOCH, Instant.now())))
                .hasMessageContaining((error < 0 ? "behind" : "ahead of") + " this machine's");
    }

    @Test
    void andSoAreThoseFromBeforeTheClocksWereSet() {
        Instant now = Instant.now();
        Instant set = now.minusSeconds(600);
        node.isAskedTheTime = true;
        node.behaviour =
                call -> Reply.ok("{'now':%d,'times_in_doubt_until':%d,'effective_from':1,'position':0,'events':[]}"
                        .formatted(System.currentTimeMillis(), set.toEpochMilli()));
        Tenant tenant = node.client().build().tenant("shop");

        assertThat(tenant.planRevert(LogRange.receivedBetween(set.plusSeconds(1), now))
                        .entries())
                .isZero();
        assertThatThrownBy(() -> tenant.planRevert(LogRange.receivedBetween(set.minusSeconds(1), now)))
                .hasMessageContaining("clocks were set");
    }
}

package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.FakeNode.Reply;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RevertedTenantTest {
    private static final Reply TOO_MANY =
            new Reply(429, "{\"error\":\"over_quota\",\"message\":\"9 lookups at once are too many\"}", "0", false);

    @AutoClose
    private final FakeNode node = new FakeNode();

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
}

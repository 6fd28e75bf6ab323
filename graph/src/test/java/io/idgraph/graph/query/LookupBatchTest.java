package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.table.SharedRead.Result;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LookupBatchTest {
    @AutoClose
    private final LocalTenant tenant = new LocalTenant();

    @Test
    void aRepeatSinceTheStampKeepsOnlyRankingsOut() {
        tenant.apply(link(1, "login:ada", "cookie:a"), link(2, "login:ada", "cookie:b"));
        long stamp = tenant.slice.stampProfiles();
        var latestCookie = new MemberFilter(List.of("cookie"), 1);
        assertThat(find(latestCookie, stamp)).isEqualTo(Result.FOUND);

        tenant.apply(link(86_400_000, "login:ada", "cookie:a"));

        assertThat(find(MemberFilter.ALL, stamp)).isEqualTo(Result.FOUND);
        assertThat(find(latestCookie, stamp)).isEqualTo(Result.CHANGED);
        assertThat(find(latestCookie, tenant.slice.stampProfiles())).isEqualTo(Result.FOUND);
    }

    private Result find(MemberFilter filter, long stamp) {
        return new LookupBatch()
                .fill(List.of(identifier("login:ada")))
                .listing(filter)
                .findInProfiles(0, tenant.slice, stamp, new ProfileIds(tenant.keys));
    }
}

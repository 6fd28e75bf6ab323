package io.idgraph.system;

import io.idgraph.client.Change;
import io.idgraph.client.ChangePage;
import io.idgraph.client.Event;
import io.idgraph.client.LookupOptions;
import io.idgraph.client.Profile;
import io.idgraph.client.Tenant;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The code of docs/recipes.md, but for its {@link WarehouseMirror}. */
final class Recipes {
    static final String VISITS_BY_PROFILE = """
            SELECT profile_id, SUM(n) FROM visits JOIN members USING (identifier) GROUP BY profile_id
            """;

    static final String ORDERS_BY_PROFILE = """
            SELECT leads_to, SUM(n) FROM orders JOIN ids USING (id) GROUP BY leads_to
            """;

    private Recipes() {}

    static long logIn(Tenant tenant, long ts, String login, String cookie) {
        return tenant.send(List.of(Event.link(ts, login, cookie))).get(0).position();
    }

    static Optional<Profile> nextPage(Tenant tenant, String login, long position) {
        return tenant.resolve(login, LookupOptions.DEFAULT.withAtLeast(position));
    }

    static List<String> onePerPerson(Tenant tenant, List<String> list) {
        long after = tenant.info().position();
        Map<String, String> ids = new HashMap<>();
        for (int from = 0; from < list.size(); from += 1000) {
            List<String> part = list.subList(from, Math.min(list.size(), from + 1000));
            List<Optional<Profile>> found = tenant.resolveAll(part, false);
            for (int i = 0; i < part.size(); i++) {
                ids.put(part.get(i), found.get(i).map(Profile::profileId).orElse(null));
            }
        }
        for (long end = tenant.info().position(); after < end; ) {
            ChangePage page = tenant.changePage(after, Duration.ZERO);
            for (Change change : page.changes()) {
                change.removed().forEach(identifier -> ids.replace(identifier, null));
                change.moved().forEach(ids::replace);
            }
            after = page.asOf();
        }
        Set<String> taken = new HashSet<>();
        return list.stream()
                .filter(each -> taken.add(ids.get(each) == null ? each : ids.get(each)))
                .toList();
    }
}

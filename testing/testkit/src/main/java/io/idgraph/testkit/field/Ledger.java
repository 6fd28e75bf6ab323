package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import io.idgraph.testkit.traffic.Visit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What each tenant's counts must be, given what was acknowledged. Those of one run's drivers add up.
 *
 * <p>The cluster's count of events includes redeliveries, so an attempt with an unknown outcome turns it into a range,
 * in which a small loss could hide. Its counts of identifiers and profiles stay exact through any retries.
 */
public final class Ledger {
    private static final int IDENTIFIERS_PER_EVENT_MAX = 16;

    /** One tenant's. Only one thread may write it. */
    static final class Account {
        private long events;
        private long identifiers;
        private long profiles;

        /** Attempts that may have been saved. */
        private long unsure;

        /** Events whose effect on the graph is not known. */
        private long unaccounted;

        void sentInVain() {
            unsure++;
        }

        void givenUp() {
            unaccounted++;
        }

        /** An event of a mix whose effects only the model could tell. */
        void saved() {
            events++;
            unaccounted++;
        }

        /** An event of the plain mix. Call it before the visit hears of it. */
        void saved(Visit visit, Visit.Step step) {
            events++;
            if (visit.savedAt() == Visit.NEVER) {
                identifiers++;
                profiles++;
            }
            if (step == Visit.Step.LOGIN && visit.linkedAt() == Visit.NEVER) {
                if (visit.isNewcomers()) {
                    identifiers++;
                } else {
                    profiles--;
                }
            }
        }

        private void add(JsonNode counts) {
            events += counts.path("events").asLong();
            identifiers += counts.path("identifiers").asLong();
            profiles += counts.path("profiles").asLong();
            unsure += counts.path("unsure").asLong();
            unaccounted += counts.path("unaccounted").asLong();
        }

        private Map<String, Long> counts() {
            return Map.of(
                    "events", events,
                    "identifiers", identifiers,
                    "profiles", profiles,
                    "unsure", unsure,
                    "unaccounted", unaccounted);
        }

        private boolean allows(JsonNode usage) {
            long slack = IDENTIFIERS_PER_EVENT_MAX * unaccounted;
            long moreEvents = usage.path("events").asLong() - events;
            long moreIdentifiers = usage.path("identifiers").asLong() - identifiers;
            return moreEvents >= 0
                    && moreEvents <= unsure
                    && moreIdentifiers >= 0
                    && moreIdentifiers <= slack
                    && Math.abs(usage.path("profiles").asLong() - profiles) <= slack;
        }
    }

    /**
     * How the cluster's counts compare.
     *
     * @param wrong a description for each tenant whose counts cannot be right
     */
    public record Outcome(Map<String, Object> figures, List<String> wrong) {}

    private final Map<String, Account> accounts = new ConcurrentSkipListMap<>();
    private boolean isOpened;

    /** What a backfill leaves. Its retries are not counted, so any number of redeliveries passes. */
    public static Ledger ofBackfill(Population population, FieldTraffic.Mix mix) {
        var ledger = new Ledger();
        for (Tenant tenant : population.tenants()) {
            Account account = ledger.of(tenant.name());
            account.events = (long) KnownVisitors.BROWSERS_EACH * tenant.people();
            account.identifiers = account.events + tenant.people();
            account.profiles = tenant.people();
            account.unsure = Long.MAX_VALUE;
            account.unaccounted = mix == FieldTraffic.Mix.REAL ? account.events : 0;
        }
        ledger.isOpened = true;
        return ledger;
    }

    /** Nothing else may have written to these tenants since the ledger was opened. */
    public Outcome reconcile(Api api) throws IOException {
        if (!isOpened) {
            throw new IOException("the first driver did not read the counts before the run. Give it --reconcile too");
        }
        JsonNode usage = usageIn(api);
        List<String> wrong = new ArrayList<>();
        long exactEvents = 0;
        long exactGraphs = 0;
        long redelivered = 0;
        long identifiers = 0;
        for (var named : accounts.entrySet()) {
            Account account = named.getValue();
            JsonNode found = usage.path(named.getKey());
            if (!account.allows(found)) {
                wrong.add(named.getKey() + " has " + found + ", but was sent " + account.counts());
                continue;
            }
            exactEvents += found.path("events").asLong() == account.events ? 1 : 0;
            exactGraphs += account.unaccounted == 0 ? 1 : 0;
            redelivered += found.path("events").asLong() - account.events;
            identifiers += found.path("identifiers").asLong();
        }
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("tenants", accounts.size());
        figures.put("wrong", wrong.size());
        figures.put("exact_in_events", exactEvents);
        figures.put("exact_in_identifiers_and_profiles", exactGraphs);
        figures.put("events_redelivered", redelivered);
        figures.put("identifiers", identifiers);
        return new Outcome(figures, wrong);
    }

    Account of(String tenant) {
        return accounts.computeIfAbsent(tenant, _ -> new Account());
    }

    /** One driver of a run adds the counts from before it. */
    void open(Api api, Population population) throws IOException {
        JsonNode usage = usageIn(api);
        for (Tenant tenant : population.tenants()) {
            if (!usage.has(tenant.name())) {
                throw new IOException("the cluster gave no counts for " + tenant.name());
            }
            of(tenant.name()).add(usage.path(tenant.name()));
        }
        isOpened = true;
    }

    Map<String, Object> asMap() {
        Map<String, Object> tenants = new LinkedHashMap<>();
        accounts.forEach((tenant, account) -> tenants.put(tenant, account.counts()));
        return Map.of("opened", isOpened, "tenants", tenants);
    }

    /** Adds another driver's {@link #asMap}. */
    void add(JsonNode saved) {
        isOpened |= saved.path("opened").asBoolean();
        saved.path("tenants").forEachEntry((tenant, counts) -> of(tenant).add(counts));
    }

    static JsonNode usageIn(Api api) throws IOException {
        return api.require(Request.get("/v1/usage")).json().path("tenants");
    }
}

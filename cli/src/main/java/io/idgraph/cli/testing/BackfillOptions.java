package io.idgraph.cli.testing;

import static io.idgraph.cli.testing.TrafficOptions.require;

import io.idgraph.testkit.bench.Plan;
import io.idgraph.testkit.field.Backfiller;
import io.idgraph.testkit.field.WaitLog;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of field traffic's backfill, and the running of it. */
final class BackfillOptions {
    @Option(
            names = "--spread",
            paramLabel = "N",
            description = "How many of the largest tenants are on several shards. Default: ${DEFAULT-VALUE}.")
    private int spread = 24;

    @Option(
            names = "--after-people",
            paramLabel = "N",
            description = "An earlier backfill with this --people has made the tenants, so send only the rest.")
    private @Nullable Long earlierPeople;

    @Option(
            names = "--only",
            paramLabel = "FIRST-LAST",
            description = "Backfill only the tenants of these ranks. The largest is 0.")
    private @Nullable String ranks;

    @Option(
            names = "--backfill-rate",
            paramLabel = "N",
            description = "Its events a second, from all drivers. Default: as fast as they are taken.")
    private double eventsPerSecond;

    void check(TrafficOptions traffic) {
        require(spread >= 0 && eventsPerSecond >= 0, "a rate or a count cannot be negative");
        require(earlierPeople == null || earlierPeople <= traffic.people(), "--after-people cannot exceed --people");
        require(ranks == null || ranks.matches("\\d{1,9}-\\d{1,9}"), "--only takes two ranks, such as 1-2399");
    }

    boolean isOfAllTenants() {
        return ranks == null;
    }

    KnownVisitors people(TrafficOptions traffic, FieldTraffic.Mix mix) {
        Population population = traffic.population();
        List<Tenant> tenants =
                population.tenants().stream().filter(this::isChosen).toList();
        require(!tenants.isEmpty(), "no tenant has a rank of " + ranks);
        ToIntFunction<Tenant> sent = _ -> 0;
        if (earlierPeople != null) {
            List<Tenant> earlier = traffic.populationOf(earlierPeople).tenants();
            sent = tenant -> earlier.get(tenant.rank()).people();
        }
        return new KnownVisitors(population, mix, tenants, sent, traffic.order());
    }

    void run(Backfiller backfiller, TrafficOptions traffic, FieldTraffic.Mix mix, WaitLog waits) throws IOException {
        KnownVisitors people = people(traffic, mix);
        if (earlierPeople == null) {
            backfiller.makeTenants(traffic.population(), mix, spread, traffic.peoplePerPartition());
        }
        Plan.Share share = traffic.share();
        int connections = traffic.connectionsOr(Backfiller.USUAL_CONNECTIONS);
        backfiller.send(people, new Backfiller.Pace(share.index(), share.count(), connections, eventsPerSecond), waits);
    }

    private boolean isChosen(Tenant tenant) {
        if (ranks == null) {
            return true;
        }
        String[] ends = ranks.split("-", 2);
        return tenant.rank() >= Integer.parseInt(ends[0]) && tenant.rank() <= Integer.parseInt(ends[1]);
    }
}

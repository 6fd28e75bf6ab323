package io.idgraph.simulator;

import io.idgraph.simulated.World;
import io.idgraph.simulator.faults.Nemesis;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.traffic.Client;
import io.idgraph.simulator.traffic.Operator;
import io.idgraph.simulator.traffic.Tenant;
import io.idgraph.simulator.traffic.TenantPlan;
import io.idgraph.testkit.history.Checker;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed's run: clients and faults together, then healing, then proof of progress, then the checker. */
public final class Simulation {
    private static final long CALM_START_MILLIS = 1_500;
    private static final long PURGE_STORM_MILLIS = 2_500;
    private static final int SEEDS_PER_OPERATOR = 5;

    private final World world;
    private final Observer observer;

    /** How a run ended. Two runs of one seed have the same trace hash. */
    public record Report(long seed, @Nullable Throwable failure, long traceHash, SortedMap<String, Long> counts) {}

    private Simulation(World world, Observer observer) {
        this.world = world;
        this.observer = observer;
    }

    public static Report run(long seed, @Nullable Consumer<String> trace) {
        var world = new World(seed);
        var observer = new Observer(world, trace);
        Throwable failure = null;
        try {
            observer.observe(
                    () -> new Simulation(world, observer).play(seed % SEEDS_PER_OPERATOR == SEEDS_PER_OPERATOR - 1));
        } catch (AssertionError | RuntimeException | StackOverflowError thrown) {
            failure = thrown;
        }
        observer.count("simulated seconds", world.millis() / 1_000);
        observer.count("messages", world.network().messagesSent());
        return new Report(seed, failure, world.traceHash(), observer.counts());
    }

    private void play(boolean hasOperator) {
        Scenario scenario = Scenario.draw(world);
        observer.trace(scenario::toString);
        var cluster = new Cluster(world, observer, scenario.settings(), scenario.nodes());
        var nemesis = new Nemesis(world, observer, cluster, scenario.network());
        world.network().noticeLosses(scenario.lossNoticeMillisMax());
        List<Tenant> tenants = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        for (TenantPlan plan : scenario.tenants()) {
            var tenant = new Tenant(world, observer, plan);
            tenants.add(tenant);
            for (int i = 0; i < scenario.clientsPerTenant(); i++) {
                clients.add(new Client(world, cluster, tenant, i, scenario.clientPauseMillisMax()));
            }
        }

        clients.forEach(Client::start);
        List<Operator> operators =
                hasOperator ? List.of(new Operator(world, observer, cluster, tenants.getFirst())) : List.of();
        operators.forEach(Operator::start);
        world.runFor(world.chance(0.8) ? CALM_START_MILLIS : 0);
        nemesis.start(scenario.faults(), scenario.faultGapMillis());
        world.runFor(scenario.stormMillis());
        nemesis.heal();

        var recovery = new Recovery(world, observer, cluster);
        recovery.demand(tenants, clients, operators);

        List<Purge> purges = tenants.stream()
                .filter(tenant -> tenant.plan().forgets() && world.chance(0.5))
                .map(tenant -> new Purge(recovery, tenant))
                .toList();
        if (!purges.isEmpty()) {
            purges.forEach(Purge::begin);
            nemesis.start(scenario.faults(), scenario.faultGapMillis() / 2);
            world.runFor(PURGE_STORM_MILLIS);
            nemesis.heal();
            purges.forEach(Purge::demandEnd);
        }
        tenants.forEach(tenant -> judge(tenant, cluster));
    }

    private void judge(Tenant tenant, Cluster cluster) {
        Verdict verdict = Checker.check(tenant.history(), 1, 1);
        observer.count("events acknowledged", verdict.acknowledgedEvents());
        observer.count("reads checked", verdict.reads());
        observer.count("changes checked", verdict.changes());
        observer.count("identifiers swept", verdict.swept());
        observer.count("writes left in doubt", verdict.unansweredWrites());
        if (!verdict.passed()) {
            throw new AssertionError("a promise was broken: " + tenant.plan().name() + ", " + verdict.violations());
        }
        LogEntry early = new Expiries(tenant.history()).aheadOf(cluster.latestClockOfTwo());
        if (early != null) {
            throw new AssertionError("a promise was broken: " + early + " is ahead of all clocks but one");
        }
    }
}

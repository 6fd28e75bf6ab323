package io.idgraph.simulator;

import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.World;
import io.idgraph.simulator.faults.Nemesis;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.PublicationWatch;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Client;
import io.idgraph.simulator.traffic.Tenant;
import io.idgraph.simulator.traffic.TenantPlan;
import io.idgraph.testkit.history.Checker;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed's run: clients and faults together, then healing, then proof of progress, then the checker. */
public final class Simulation {
    private static final long CALM_START_MILLIS = 1_500;
    private static final long FIRST_FAULT_MILLIS_MAX = 30_000;
    private static final long MOVE_MILLIS = 1_000;

    private final World world;
    private final Observer observer;
    private final PublicationWatch publications = new PublicationWatch();

    /** How a run ended. Two runs of one seed have the same trace hash. */
    public record Report(long seed, @Nullable Throwable failure, long traceHash, SortedMap<String, Long> counts) {}

    private Simulation(World world, Observer observer) {
        this.world = world;
        this.observer = observer;
    }

    /** Makes one kind of run from a seed. */
    interface Kind {
        Report run(long seed, @Nullable Consumer<String> trace);
    }

    public static Report run(long seed, @Nullable Consumer<String> trace) {
        return run(seed, trace, (world, observer) -> new Simulation(world, observer).play(seed));
    }

    /** Runs a {@link Drill} instead. */
    public static Report drill(long seed, @Nullable Consumer<String> trace) {
        return run(seed, trace, (world, observer) -> new Drill(world, observer, seed).play());
    }

    /** Runs a {@link LargeCluster} instead. */
    public static Report large(long seed, int nodes, int tenants, Consumer<String> progress) {
        return run(seed, null, (world, observer) -> new LargeCluster(world, observer, nodes, tenants, progress).play());
    }

    private static Report run(long seed, @Nullable Consumer<String> trace, BiConsumer<World, Observer> play) {
        var world = new World(seed);
        var observer = new Observer(world, trace);
        Throwable failure = null;
        try {
            observer.observe(() -> play.accept(world, observer));
        } catch (AssertionError | RuntimeException | StackOverflowError thrown) {
            failure = thrown;
        }
        observer.count("simulated seconds", world.millis() / 1_000);
        observer.count("messages", world.network().messagesSent());
        return new Report(seed, failure, world.traceHash(), observer.counts());
    }

    /** Of any six seeds in a row, two have expiry and three have erasures. */
    private void play(long seed) {
        boolean expires = Math.floorMod(seed, 3) == 2;
        Scenario scenario = Scenario.draw(world, seed);
        observer.trace(scenario::toString);
        var cluster = new Cluster(world, observer, scenario.settings(), scenario.nodes(), Cluster.loopsMaxOf(seed));
        var nemesis =
                new Nemesis(world, observer, cluster, scenario.network(), scenario.hasArchive(), publications::see);
        world.network().noticeLosses(scenario.lossNoticeMillisMax());
        List<Tenant> tenants = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        for (TenantPlan plan : scenario.tenants()) {
            var tenant = new Tenant(world, observer, plan);
            tenants.add(tenant);
            for (int i = 0; i < scenario.clientsPerTenant(); i++) {
                clients.add(new Client(world, cluster, tenant, i, scenario.clientPauseMillisMax(), expires));
            }
        }

        var recovery = new Recovery(world, observer, cluster, new Patience(world, cluster));
        var archive = new Archiving(world, observer, cluster, recovery);
        if (scenario.hasArchive()) {
            archive.start();
        }
        clients.forEach(client -> client.collectFrom(clients));
        if (Math.floorMod(seed, 6) < 3) {
            clients.forEach(Client::erase);
        }
        clients.forEach(Client::start);
        Optional<Purging> purging =
                Scenario.purges(seed) ? Optional.of(new Purging(world, observer, cluster)) : Optional.empty();
        world.runFor(world.chance(0.8) ? CALM_START_MILLIS : 0);
        switch (scenario.aim()) {
            case AMBUSHED_EPOCHS -> nemesis.ambushEveryStep();
            case SHARED_HOME -> moveToOneShard(tenants, new Operator(world, observer, cluster));
            default -> {}
        }
        nemesis.start(scenario.firstFault(), scenario.faults(), scenario.faultGapMillis());
        world.runUntil(nemesis::hasStruck, FIRST_FAULT_MILLIS_MAX);
        world.runFor(scenario.stormMillis());
        nemesis.heal();

        archive.stopSnapshots();
        purging.ifPresent(Purging::stopErasing);
        recovery.demand(tenants, clients);
        for (Tenant tenant : tenants) {
            judge(tenant);
            if (tenant.expiries().firstUnasked() != null) {
                throw new AssertionError("a promise was broken: no policy asked for "
                        + tenant.expiries().firstUnasked());
            }
            observer.count(
                    "publications checked",
                    publications.check(tenant.id(), tenant.history().log()));
        }
        if (scenario.hasArchive()) {
            judge(archive.restoreCopyOf(world.pick(tenants), expires));
        }
        purging.ifPresent(it -> it.demand(scenario.hasArchive()));
        cluster.nodes().forEach(SimulatedNode::countEpochs);
    }

    /** The faults may begin while the homes are still on their way. */
    private void moveToOneShard(List<Tenant> tenants, Operator operator) {
        if (world.runUntil(
                () -> tenants.stream().allMatch(tenant -> tenant.lastInfo() != null), FIRST_FAULT_MILLIS_MAX)) {
            int shard = Objects.requireNonNull(tenants.getFirst().lastInfo()).home();
            tenants.forEach(tenant -> operator.wish(new Change.PlacementWanted(tenant.id(), shard, List.of(shard))));
            world.runFor(world.random().nextLong(MOVE_MILLIS));
        }
    }

    private void judge(Tenant tenant) {
        Verdict verdict = Checker.check(tenant.history(), 1, 1);
        observer.count("events acknowledged", verdict.acknowledgedEvents());
        observer.count("reads checked", verdict.reads());
        observer.count("changes checked", verdict.changes());
        tenant.history().changePages().stream()
                .flatMap(page -> page.changes().stream())
                .forEach(change -> observer.count("changes seen: " + change.kind(), 1));
        observer.count("writes left in doubt", verdict.unansweredWrites());
        for (LogEntry logged : tenant.history().log()) {
            if (logged.entry() instanceof Event event) {
                observer.count("in a log: " + (event.isAutomatic() ? "automatic " : "") + event.op(), 1);
            }
        }
        if (!verdict.passed()) {
            tenant.history().plainLog().forEach(logged -> observer.trace(logged::toString));
            throw new AssertionError("a promise was broken: " + tenant.plan().name() + ", " + verdict.violations());
        }
    }
}

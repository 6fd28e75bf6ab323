package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes random calls through random nodes. It does not wait long for an answer, so its calls overlap in a fault. */
public final class Client {
    private static final int PATIENCE_MILLIS = 400;
    private static final int PARTITIONS_MAX = 5;
    private static final int BALLAST_PER_LINK = 3;
    private static final String BALLAST_TYPE = "account";

    private final World world;
    private final RandomGenerator random;
    private final Cluster cluster;
    private final Tenant tenant;
    private final TinyWorld events;
    private final int pauseMillisMax;
    private List<Event> unanswered;
    private boolean stopped;
    private int callsOpen;

    public Client(World world, Cluster cluster, Tenant tenant, int number, int pauseMillisMax) {
        this.world = world;
        this.random = world.random();
        this.cluster = cluster;
        this.tenant = tenant;
        int width = tenant.plan().width();
        this.events = tenant.plan().forgets()
                ? TinyWorld.forgetful(random.nextLong(), number, width, cluster.earliestClock())
                : new TinyWorld(random.nextLong(), number, width);
        this.pauseMillisMax = pauseMillisMax;
        this.unanswered = number == 0 ? ballastLinks(tenant.plan().ballast()) : List.of();
    }

    public void start() {
        world.schedule(random.nextInt(pauseMillisMax), this::takeTurn);
    }

    public void stop() {
        stopped = true;
    }

    public boolean isIdle() {
        return callsOpen == 0;
    }

    public CompletableFuture<Boolean> write(SimulatedNode via) {
        boolean resends = !unanswered.isEmpty();
        List<Event> batch = resends ? unanswered : newEvents(1 + random.nextInt(world.chance(0.1) ? 30 : 4));
        unanswered = List.of();
        return tenant.write(via, batch).thenApply(answered -> {
            if (!answered && world.chance(0.7)) {
                unanswered = batch;
            }
            return answered;
        });
    }

    public CompletableFuture<Boolean> resolve(SimulatedNode via, int count, long atLeast) {
        List<String> identifiers =
                Stream.generate(this::identifier).limit(count).toList();
        return tenant.resolve(via, identifiers, world.chance(0.4), atLeast);
    }

    private void takeTurn() {
        if (stopped) {
            return;
        }
        var turnOver = new CompletableFuture<Void>();
        turnOver.thenRun(this::start);
        world.schedule(PATIENCE_MILLIS, () -> turnOver.complete(null));
        callsOpen++;
        events.catchUpTo(tenant.eventsSent());
        call(world.pick(cluster.members())).thenRun(() -> {
            callsOpen--;
            turnOver.complete(null);
        });
    }

    private CompletableFuture<Boolean> call(SimulatedNode via) {
        TenantInfo info = tenant.lastInfo();
        if (info == null) {
            return tenant.create(via);
        }
        if (tenant.plan().forgets() && world.chance(0.04)) {
            return tenant.put(
                    via, anyPolicy().expiringAfter(anyExpiry()), info.policy().partitions());
        }
        int dice = random.nextInt(100);
        if (dice < 45) {
            return write(via);
        } else if (dice < 49) {
            return dice == 48 ? tenant.held(via) : tenant.subject(via, identifier(), leastPosition());
        } else if (dice < 75) {
            return resolve(via, world.chance(0.5) ? 1 : 2 + random.nextInt(10), leastPosition());
        } else if (dice < 85 && !tenant.profileIds().isEmpty()) {
            return tenant.profile(via, world.pick(tenant.profileIds()), leastPosition());
        } else if (dice < 88) {
            return tenant.explain(via, identifier(), identifier(), leastPosition());
        } else if (dice < 91) {
            return tenant.describe(via);
        } else if (dice < 94) {
            return tenant.changes(via, knownPosition(), 1 + random.nextInt(30));
        } else if (dice < 97) {
            return tenant.extendLog(via, tenant.history(), 1 + random.nextInt(200));
        } else if (dice < 99) {
            return tenant.export(via);
        }
        int partitions = info.policy().partitions() + (tenant.plan().spreads() ? 1 : 0);
        return tenant.put(via, anyPolicy(), Math.min(partitions, PARTITIONS_MAX));
    }

    private Policy anyPolicy() {
        return tenant.plan().policy(random.nextInt(4));
    }

    private Map<String, Integer> anyExpiry() {
        var days = new TreeMap<>(events.expireAfterDays());
        if (tenant.plan().ballast() > 0 && world.chance(0.15)) {
            days.put(BALLAST_TYPE, TinyWorld.FORGETFUL_DAYS);
        }
        return days;
    }

    private long leastPosition() {
        long somewhatOlder = Math.max(0, tenant.position() - random.nextInt(30));
        return world.chance(0.4) ? Read.LATEST : world.pick(List.of(tenant.position(), somewhatOlder, 0L));
    }

    private List<Event> newEvents(int count) {
        return events.next(count).stream().map(this::perhapsWithMore).toList();
    }

    /** It goes by the ID, so that a redelivery is the same event. */
    private Event perhapsWithMore(Event event) {
        var choice = new SplittableRandom(Objects.hashCode(event.id()));
        List<String> identifiers = new ArrayList<>(event.identifiers());
        if (tenant.plan().ballast() > 0 && choice.nextInt(10) == 0) {
            identifiers.add(ballast(choice.nextInt(tenant.plan().ballast())));
        }
        if (tenant.plan().forgets() && choice.nextInt(20) == 0) {
            identifiers.add(tenant.plan().secret());
        }
        return event.naming(identifiers);
    }

    private String identifier() {
        int ballast = tenant.plan().ballast();
        return ballast > 0 && world.chance(0.1) ? ballast(random.nextInt(ballast)) : events.identifier();
    }

    /** A chain of small cliques, which a block of the right identifier cuts in two. */
    private static List<Event> ballastLinks(int size) {
        List<Event> links = new ArrayList<>();
        for (int i = 0; i + BALLAST_PER_LINK < size; i += BALLAST_PER_LINK) {
            links.add(new Event(
                    Op.LINK, "ballast-" + i, 0, List.of(ballast(i), ballast(i + 1), ballast(i + 2), ballast(i + 3))));
        }
        return links;
    }

    private static String ballast(int number) {
        return BALLAST_TYPE + ":" + number;
    }

    /** After a leap, most numbers below the tenant's position are no position that it ever had. */
    private long knownPosition() {
        var log = tenant.history().log();
        return log.isEmpty() || world.chance(0.3)
                ? (world.chance(0.5) ? 0 : tenant.position())
                : world.pick(log).position();
    }
}

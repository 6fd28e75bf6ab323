package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes random calls through random nodes. It does not wait long for an answer, so its calls overlap in a fault. */
public final class Client {
    private static final int PATIENCE_MILLIS = 400;
    private static final int PARTITIONS_MAX = 5;
    private static final int BALLAST_PER_LINK = 3;
    private static final long EXPIRING_TICK_MILLIS = TimeUnit.HOURS.toMillis(4);
    private static final int DAYS_MAX = 36_500;
    private static final int GUESTS = 60;
    private static final int LOANS_PER_BROWSER = 4;

    /** The other events name it too, until they have drifted on. */
    private static final String KIOSK = "cookie:v4";

    private final World world;
    private final RandomGenerator random;
    private final Cluster cluster;
    private final Tenant tenant;
    private final TinyWorld events;
    private final Visitor visitor;
    private final int number;
    private final int pauseMillisMax;
    private final boolean expires;
    private List<Event> unanswered;
    private List<Client> neighbours = List.of();
    private boolean stopped;
    private int callsOpen;
    private int loans;
    private int variants;

    public Client(World world, Cluster cluster, Tenant tenant, int number, int pauseMillisMax, boolean expires) {
        this.expires = expires;
        this.world = world;
        this.random = world.random();
        this.cluster = cluster;
        this.tenant = tenant;
        this.events = expires
                ? new TinyWorld(random.nextLong(), number, tenant.plan().width(), EXPIRING_TICK_MILLIS)
                : new TinyWorld(random.nextLong(), number, tenant.plan().width());
        events.catchUpTo(tenant.acknowledged());
        this.number = number;
        visitor = new Visitor(random, this::newId);
        this.pauseMillisMax = pauseMillisMax;
        this.unanswered = number == 0 ? ballastLinks(tenant.plan().ballast()) : List.of();
    }

    public void erase() {
        events.erase();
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

    /** Now and then it makes these clients of other tenants write with it, in one collector's request. */
    public void collectFrom(List<Client> others) {
        neighbours = others.stream()
                .filter(other -> other.number == number && !other.tenant.equals(tenant))
                .toList();
    }

    public CompletableFuture<Boolean> write(SimulatedNode via) {
        return write(via, false);
    }

    private CompletableFuture<Boolean> writeWithNeighbours(SimulatedNode via) {
        CompletableFuture<Boolean> all = write(via, true);
        for (Client other : neighbours) {
            if (other.tenant.lastInfo() != null) {
                all = all.thenCombine(other.write(via, true), Boolean::logicalAnd);
            }
        }
        return all;
    }

    private CompletableFuture<Boolean> write(SimulatedNode via, boolean isCollected) {
        boolean resends = !unanswered.isEmpty();
        List<Event> batch = resends ? unanswered : newEvents(1 + random.nextInt(world.chance(0.1) ? 30 : 4));
        unanswered = List.of();
        if (world.chance(0.2)) {
            tenant.watch(via, world.pick(world.pick(batch).identifiers()));
        }
        return tenant.write(via, batch, isCollected).thenApply(answered -> {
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
        events.catchUpTo(tenant.acknowledged());
        call(world.pick(cluster.members())).thenRun(() -> {
            callsOpen--;
            turnOver.complete(null);
        });
    }

    private CompletableFuture<Boolean> call(SimulatedNode via) {
        TenantInfo info = tenant.lastInfo();
        if (info == null) {
            return tenant.put(via, 0, tenant.plan().partitions());
        }
        if (expires && world.chance(0.04)) {
            return changeExpiry(via);
        }
        int dice = random.nextInt(100);
        if (dice < 15) {
            return writeWithNeighbours(via);
        } else if (dice < 45) {
            return write(via);
        } else if (dice < 75) {
            return resolve(via, world.chance(0.5) ? 1 : 2 + random.nextInt(10), leastPosition());
        } else if (dice < 77) {
            return tenant.held(via, leastPosition());
        } else if (dice < 85 && !tenant.profileIds().isEmpty()) {
            return tenant.profile(via, world.pick(tenant.profileIds()), leastPosition());
        } else if (dice < 88) {
            return tenant.explain(via, identifier(), identifier(), leastPosition());
        } else if (dice < 91) {
            return tenant.describe(via).thenCombine(tenant.stats(via), Boolean::logicalAnd);
        } else if (dice < 94) {
            return tenant.changes(via, knownPosition(), 1 + random.nextInt(30));
        } else if (dice < 97) {
            return tenant.extendLog(via, tenant.history(), 1 + random.nextInt(200));
        } else if (dice < 99) {
            return tenant.export(via);
        }
        int partitions = info.policy().partitions() + (tenant.plan().spreads() ? 1 : 0);
        return tenant.put(via, random.nextInt(tenant.plan().policies().size()), Math.min(partitions, PARTITIONS_MAX));
    }

    /** Puts horizons among the times of the events that are being sent, so that sweeps race with sightings. */
    private CompletableFuture<Boolean> changeExpiry(SimulatedNode via) {
        long age = TimeUnit.MILLISECONDS.toDays(via.machine().wallMillis() - events.earliestTs());
        Map<String, @Nullable Integer> days = new TreeMap<>();
        for (String type : Expiries.TYPES) {
            if (world.chance(0.5)) {
                days.put(type, world.chance(0.2) ? null : Math.clamp(age + random.nextInt(-1, 3), 1, DAYS_MAX));
            }
        }
        return tenant.expire(via, days);
    }

    private long leastPosition() {
        long somewhatOlder = Math.max(0, tenant.position() - random.nextInt(30));
        return world.chance(0.4) ? Read.LATEST : world.pick(List.of(tenant.position(), somewhatOlder, 0L));
    }

    private List<Event> newEvents(int count) {
        List<Event> drawn = events.next(count).stream()
                .map(event -> touchesBallast() ? withBallast(event) : event)
                .map(event -> tenant.plan().hasStrangers() && event.op() == Op.LINK && world.chance(0.3)
                        ? byStranger(event)
                        : event)
                .toList();
        return number % 2 == 0 ? visitor.addTo(drawn) : drawn;
    }

    private Event withBallast(Event event) {
        List<String> identifiers = new ArrayList<>(event.identifiers());
        identifiers.add(anyBallast());
        boolean mayLoseId = event.op() == Op.ERASE || event.op() == Op.UNSUPPRESS;
        return new Event(
                event.op(),
                newId(),
                event.ts() + (mayLoseId ? 1009L * variants : 0),
                identifiers,
                false,
                event.onlyNamed(),
                event.suppress());
    }

    /** The checker matches concealed entries by their IDs and times. */
    private String newId() {
        return "c" + number + "-variant" + variants++;
    }

    /** Strangers sign in at the kiosk, which becomes a hub. Others borrow a browser, which introduces two and is then parted. */
    private Event byStranger(Event link) {
        boolean isAtKiosk = random.nextBoolean();
        String name = isAtKiosk ? "guest" + random.nextInt(GUESTS) : "borrower" + number + "-" + loans++;
        String stranger = world.chance(isAtKiosk ? 0.25 : 0.5) ? "email:" + name + "@example.com" : "login:" + name;
        String browser = isAtKiosk ? KIOSK : "cookie:lent" + number + "-" + loans / LOANS_PER_BROWSER;
        List<String> pair = List.of(stranger, world.chance(0.8) ? browser : events.identifier());
        return new Event(Op.LINK, newId(), link.ts(), pair, link.confirmed());
    }

    private String identifier() {
        return touchesBallast() ? anyBallast() : events.identifier();
    }

    private boolean touchesBallast() {
        return tenant.plan().ballast() > 0 && world.chance(0.1);
    }

    private String anyBallast() {
        return ballast(random.nextInt(tenant.plan().ballast()));
    }

    /** A chain of small cliques, which a block of the right identifier cuts in two. */
    private static List<Event> ballastLinks(int size) {
        List<Event> links = new ArrayList<>();
        for (int i = 0; i + BALLAST_PER_LINK < size; i += BALLAST_PER_LINK) {
            links.add(new Event(
                    Op.LINK, "ballast" + i, 0, List.of(ballast(i), ballast(i + 1), ballast(i + 2), ballast(i + 3))));
        }
        return links;
    }

    private static String ballast(int number) {
        return "account:" + number;
    }

    /** After a leap, most numbers below the tenant's position are no position that it ever had. */
    private long knownPosition() {
        var log = tenant.history().log();
        return log.isEmpty() || world.chance(0.3)
                ? (world.chance(0.5) ? 0 : tenant.position())
                : world.pick(log).position();
    }
}

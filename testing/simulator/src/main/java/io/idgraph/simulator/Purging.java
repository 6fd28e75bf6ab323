package io.idgraph.simulator;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.FileSearch;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Households;
import io.idgraph.simulator.traffic.Tenant;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A tenant that erases people all through a run's faults, and purges at once. The checker cannot judge one whose log is
 * dropped, so this searches the disks and the archive for its people instead.
 */
final class Purging {
    private static final String NAME = "purging";
    private static final String SPELLING = new Normalisation(null, true).code();
    private static final int PAUSE_MILLIS_MAX = 1_000;
    private static final long POLL_MILLIS = 200;
    private static final long KEEP_MILLIS = 30_000;

    /** A node rests for three times as long as a storm has held up its rewrite. */
    private static final long PURGE_MILLIS_MAX = Duration.ofMinutes(4).toMillis();

    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final Operator operator;
    private final Patience patience;
    private final PolicyChange policy;
    /** By the erasure's position. */
    private final NavigableMap<Long, List<String>> erased = new TreeMap<>();

    private List<String> present;
    private long latestWallMillis;
    private boolean exists;
    private boolean isStopping;
    private boolean isStopped;

    Purging(World world, Observer observer, Cluster cluster) {
        this.world = world;
        this.observer = observer;
        this.cluster = cluster;
        operator = new Operator(world, observer, cluster);
        patience = new Patience(world, cluster);
        policy = Households.policy(world.pick(List.of(1, 3))).withPurgeAfter(0);
        present = newPerson();
        goOn();
        watchClocks();
    }

    /** For a healed cluster. Nothing more is erased, since a later purge would make up for what an earlier one missed. */
    void stopErasing() {
        isStopping = true;
    }

    /** It shortens the archive's memory, so it comes last. */
    void demand(boolean hasArchive) {
        // A census cannot tell a home that was never made from one that was made after the disks were copied.
        if (!exists && operator.census().verdicts().containsKey(NAME)) {
            operator.recoverIfSetAside(NAME, 1, hasArchive, () -> {});
        }
        patience.eventually(() -> isStopped ? null : "no erasure is answered: " + cluster.ailment());
        // Nothing is purged while clocks disagree, or before the date that clocks which were ahead have given it. A
        // node
        // that is leaving still has a say in the time.
        cluster.nodes().stream()
                .map(SimulatedNode::machine)
                .forEach(machine -> machine.jumpWallClock(latestWallMillis - machine.wallMillis()));
        cluster.destroyed().forEach(this::decommission);
        follow("the disks", TenantInfo::purgedTo, search -> search.on(machines()));
        // A disk that has gone back, or that was away without replicas, follows in its own time.
        patience.eventually(() -> {
            List<String> files = searchFor(0, Long.MAX_VALUE).on(machines());
            return files.isEmpty() ? null : "a promise was broken: purged values stay in " + files;
        });
        if (hasArchive) {
            operator.insist(
                            "backup set",
                            node -> node.backups().set(Cluster.ARCHIVE, OptionalLong.of(KEEP_MILLIS), TimeLimit.NONE))
                    .ifPresent(setting -> deleteFoldersBut(setting.cluster()));
            follow("the archive", TenantInfo::archivePurgedTo, search -> search.in(world.store(Cluster.ARCHIVE)));
        }
    }

    /** Only an operator knows that its disk will not come back. It may never have joined. */
    private void decommission(String gone) {
        operator.insist(
                "the decommission of " + gone,
                node -> node.administration()
                        .cluster()
                        .thenCompose(view -> view.nodes().stream()
                                        .anyMatch(listed -> listed.id().equals(gone))
                                ? node.administration().decommission(gone).thenAccept(_ -> {})
                                : CompletableFuture.<Void>completedFuture(null)));
    }

    /** Searches each time that the tenant says that more is purged. */
    private void follow(String place, ToLongFunction<TenantInfo> purgedTo, Function<FileSearch, List<String>> search) {
        long deadline = world.millis() + PURGE_MILLIS_MAX;
        for (long from = purgedTo.applyAsLong(describe()); from < erased.lastKey(); ) {
            if (world.millis() > deadline) {
                throw new AssertionError("a purge of " + place + " does not end: " + describe());
            }
            world.runFor(POLL_MILLIS);
            long to = purgedTo.applyAsLong(describe());
            if (to > from) {
                List<String> files = search.apply(searchFor(from, to));
                if (!files.isEmpty()) {
                    throw new AssertionError("a promise was broken: purged values are in " + files);
                }
                observer.count("searches of " + place + " after a purge", 1);
                from = to;
            }
        }
    }

    /** Those from before a restore, which the operator must delete. */
    private void deleteFoldersBut(long own) {
        var store = world.store(Cluster.ARCHIVE);
        store.names().stream()
                .filter(name -> !name.startsWith(ArchivePaths.number(own)) && !name.startsWith(ArchivePaths.ERAS))
                .forEach(store::lose);
    }

    private FileSearch searchFor(long after, long through) {
        return searchFor(erased.subMap(after, false, through, true).values().stream()
                .flatMap(List::stream)
                .toList());
    }

    private static FileSearch searchFor(List<String> identifiers) {
        return new FileSearch(
                identifiers, identifier -> Identifier.of(identifier).packed());
    }

    private TenantInfo describe() {
        return operator.insist(
                        "a description of " + NAME,
                        node -> node.service().tenant(NAME).thenCompose(node.service()::describe))
                .orElseThrow();
    }

    private void goOn() {
        world.schedule(world.random().nextInt(PAUSE_MILLIS_MAX), () -> {
            isStopped = isStopping && !erased.isEmpty();
            if (!isStopped) {
                SimulatedNode via = world.pick(cluster.members());
                Futures.whenDone(exists ? eraseOneAndAddOne(via) : create(via), (_, _) -> goOn());
            }
        });
    }

    private CompletableFuture<Void> create(SimulatedNode via) {
        return via.call("put", node -> node.service().putTenant(NAME, policy)).thenRun(() -> exists = true);
    }

    /** A call that gets no answer may still arrive, so neither of its people is named again or searched for. */
    private CompletableFuture<Void> eraseOneAndAddOne(SimulatedNode via) {
        List<String> leaver = present;
        List<String> newcomer = newPerson();
        present = newPerson();
        EventBatch events = EventBatch.of(List.of(
                event(Op.ERASE, 3, leaver.subList(0, 1)),
                event(Op.LINK, 1, newcomer),
                event(Op.UNLINK, 2, List.of(newcomer.getFirst(), "device:retracted"))));
        return via.call("an erasure", node -> write(node, events)).thenAccept(position -> {
            erased.put(position, leaver);
            present = newcomer;
            if (erased.size() == 1 && !searchFor(newcomer).on(machines()).isEmpty()) {
                observer.count("values found before their purge", 1);
            }
        });
    }

    private static CompletableFuture<Long> write(Node node, EventBatch events) {
        return Tenant.withEntry(NAME, node.service(), (service, tenant) -> service.write(tenant, SPELLING, events))
                .thenApply(outcomes -> outcomes.position(0));
    }

    private Event event(Op op, long ts, List<String> identifiers) {
        return new Event(
                op,
                op + "-" + world.nanos(),
                ts,
                identifiers.stream().map(Identifier::of).toList());
    }

    private List<String> newPerson() {
        return List.of(
                "login:" + Long.toUnsignedString(world.random().nextLong(), 36),
                "cookie:" + new UUID(world.random().nextLong(), world.random().nextLong()));
    }

    private void watchClocks() {
        cluster.nodes()
                .forEach(node -> latestWallMillis =
                        Math.max(latestWallMillis, node.machine().wallMillis()));
        world.schedule(POLL_MILLIS, this::watchClocks);
    }

    private List<Machine> machines() {
        return cluster.members().stream().map(SimulatedNode::machine).toList();
    }
}

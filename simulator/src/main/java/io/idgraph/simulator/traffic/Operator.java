package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.model.Event;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Backs a tenant up, restores it under another name, and deletes that copy, over and over. The copy's export is
 * recorded as a read of the original, so the checker compares it with the model at the backup's position.
 */
public final class Operator {
    private static final String COPY = "copy";
    private static final Set<Failure> MAY_PASS = EnumSet.of(Failure.UNAVAILABLE, Failure.OVERLOADED, Failure.OVERTAKEN);
    private static final int PAUSE_MILLIS_MAX = 300;
    private static final int POSITION_AT = 33;
    /** Apart from the numbers of the clients' calls. */
    private static final int FIRST_CALL = 1 << 30;

    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final Tenant original;
    private final Set<Integer> deleted = new TreeSet<>();
    private long lastPosition;
    private boolean stopped;
    private boolean idle;

    private record Exported(long asOf, List<ProfileView> profiles) {}

    private record Backup(List<byte[]> frames, Span span) {}

    public Operator(World world, Observer observer, Cluster cluster, Tenant original) {
        this.world = world;
        this.observer = observer;
        this.cluster = cluster;
        this.original = original;
    }

    public void start() {
        idle = stopped;
        if (!stopped) {
            persist("backup", Set.of(Failure.GONE, Failure.UNKNOWN_TENANT), this::backUp)
                    // A start that was given up on may still arrive, and ends the restore that followed it.
                    .thenCompose(backup -> persist("a restore", Set.of(Failure.CONFLICT), _ -> restore(backup))
                            .thenCompose(copy -> useAndDelete(copy, backup)))
                    .whenComplete((_, thrown) -> {
                        if (thrown != null) {
                            observer.fail("a backup, restore or deletion went wrong: " + thrown, thrown);
                        } else {
                            observer.count("tenants restored and deleted", 1);
                            start();
                        }
                    });
        }
    }

    public void stop() {
        stopped = true;
    }

    /** Null once it has stopped, and no replica holds anything of a copy. */
    public @Nullable String unfinishedWork() {
        for (SimulatedNode node : cluster.members()) {
            if (node.tenantsHeld().anyMatch(deleted::contains)) {
                return node.name() + " still holds a deleted tenant";
            }
        }
        return idle ? null : "a backup, restore or deletion never ended";
    }

    private CompletableFuture<Backup> backUp(SimulatedNode via) {
        long start = world.nanos();
        int starts = via.starts();
        return call(via, service -> service.tenant(original.plan().name()))
                .thenCompose(entry -> call(via, service -> service.backup(entry)))
                .thenCompose(backup -> drain(
                        via,
                        starts,
                        new ArrayList<byte[]>(),
                        () -> backup.next().thenApply(frame -> frame.map(ByteWriter::toBytes))))
                .thenApply(frames -> new Backup(frames, new Span(FIRST_CALL + deleted.size(), start, world.nanos())));
    }

    private CompletableFuture<TenantEntry> restore(Backup backup) {
        Integer partitions = world.chance(0.3) ? null : world.pick(List.of(1, 2, 3));
        CompletableFuture<String> ticket = persist(
                "the start of a restore",
                Set.of(Failure.CONFLICT),
                via -> call(
                        via,
                        service -> service.beginRestore(
                                COPY, new ByteReader(backup.frames().getFirst()), partitions)));
        for (byte[] frame : backup.frames().subList(1, backup.frames().size())) {
            ticket = ticket.thenCompose(text -> persist(
                            "a frame", service -> service.continueRestore(COPY, text, new ByteReader(frame)))
                    .thenApply(_ -> text));
        }
        // A node that was cut off may still know the copy before.
        return ticket.thenCompose(_ -> persist(
                "the copy's name",
                service -> service.tenant(COPY)
                        .thenCompose(entry -> deleted.contains(entry.id())
                                ? ServiceException.failed(Failure.UNAVAILABLE, "the node is behind")
                                : CompletableFuture.completedFuture(entry))));
    }

    private CompletableFuture<?> useAndDelete(TenantEntry copy, Backup backup) {
        long backedUpAt = new ByteReader(backup.frames().getFirst(), POSITION_AT, Long.BYTES).i64();
        var batch = Translation.batch(List.of(Event.link(1, "login:copy", "cookie:copy")), 0);
        return persist("the copy's export", Set.of(Failure.GONE), via -> export(via, copy))
                .thenCompose(exported -> persist("the copy's log", service -> service.log(copy, backedUpAt, 1))
                        .thenAccept(log -> {
                            // Otherwise the copy has gone on with repairs that were pending.
                            if (log.getFirst().position() == exported.asOf()) {
                                observer.count("copies compared with the model", 1);
                                original.history()
                                        .add(new Read(
                                                backup.span(),
                                                Read.LATEST,
                                                backedUpAt,
                                                new Read.Export(exported.profiles())));
                            }
                        }))
                .thenCompose(_ -> persist("a write to the copy", service -> service.write(copy, "", batch)))
                .thenAccept(outcomes -> {
                    if (outcomes.position(0) <= Math.max(lastPosition, backedUpAt)) {
                        observer.fail("a promise was broken: a restored tenant gave out an old position", null);
                    }
                    lastPosition = outcomes.position(0);
                })
                .thenCompose(_ -> persist("a deletion", service -> service.delete(copy)))
                .thenRun(() -> deleted.add(copy.id()));
    }

    private CompletableFuture<Exported> export(SimulatedNode via, TenantEntry copy) {
        int starts = via.starts();
        return call(via, service -> service.export(copy))
                .thenCompose(export -> drain(
                                via,
                                starts,
                                new ArrayList<List<ProfileView>>(),
                                () -> export.next()
                                        .thenApply(page -> Optional.ofNullable(page)
                                                .map(profiles -> profiles.stream()
                                                        .map(Translation::exported)
                                                        .toList())))
                        .thenApply(pages -> new Exported(
                                export.asOf(),
                                pages.stream().flatMap(List::stream).toList())));
    }

    /** Pauses between pages, so that writes and faults overtake the reader. */
    private <T> CompletableFuture<List<T>> drain(
            SimulatedNode via, int starts, List<T> pages, Supplier<CompletableFuture<Optional<T>>> next) {
        return pause(50)
                .thenCompose(_ -> via.starts() == starts
                        ? call(via, _ -> next.get())
                        : ServiceException.<Optional<T>>failed(Failure.UNAVAILABLE, "the node has restarted"))
                .thenCompose(page -> {
                    page.ifPresent(pages::add);
                    return page.isPresent()
                            ? drain(via, starts, pages, next)
                            : CompletableFuture.completedFuture(pages);
                });
    }

    private <T> CompletableFuture<T> persist(String what, Function<IdentityService, CompletableFuture<T>> request) {
        return persist(what, Set.of(), via -> call(via, request));
    }

    private <T> CompletableFuture<T> persist(
            String what, Set<Failure> alsoPassing, Function<SimulatedNode, CompletableFuture<T>> attempt) {
        return pause(PAUSE_MILLIS_MAX)
                .thenCompose(_ -> attempt.apply(world.pick(cluster.members())))
                .exceptionallyCompose(thrown -> {
                    ServiceException error = ServiceException.of(thrown);
                    observer.trace(
                            () -> "the operator fails at " + what + ": " + error.failure() + " " + error.getMessage());
                    return MAY_PASS.contains(error.failure()) || alsoPassing.contains(error.failure())
                            ? persist(what, alsoPassing, attempt)
                            : CompletableFuture.failedFuture(error);
                });
    }

    private static <T> CompletableFuture<T> call(
            SimulatedNode via, Function<IdentityService, CompletableFuture<T>> request) {
        return via.call("the operator's call", node -> request.apply(node.service()));
    }

    private CompletableFuture<Void> pause(int millisMax) {
        var over = new CompletableFuture<Void>();
        world.schedule(world.random().nextInt(millisMax), () -> over.complete(null));
        return over;
    }
}

package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.restore.RestoreMessages.AskRestore;
import io.idgraph.backup.restore.RestoreMessages.TakeOverRestores;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The restores that run on this node. Each goes on while somebody asks after it, through any node. */
public final class Restores {
    private static final long UNASKED_MILLIS_MAX = 60_000;
    private static final long WAIT_MILLIS = 1_000;
    private static final Pattern ID = Pattern.compile("(.+)-[0-9a-f]{16}");

    private final RestoreJob.Tools tools;
    private final LeaderContext context;
    private final String self;
    private final Map<String, Running> running = new LinkedHashMap<>();

    private record Running(RestoreJob job, Loop.Timer lapse) {}

    public Restores(
            LeaderContext context,
            Archives archives,
            ScratchFile scratch,
            Supplier<IdentityService> service,
            String self) {
        this.context = context;
        this.self = self;
        tools = new RestoreJob.Tools(context, archives, scratch, service);
    }

    public void start(Calls calls, Replicas replicas) {
        calls.serve(Method.ASK_RESTORE, (_, in) -> {
            var request = AskRestore.read(in);
            return answer(request.id(), request.after());
        });
        calls.serve(Method.TAKE_OVER_RESTORES, (_, in) -> {
            giveWayTo(TakeOverRestores.read(in));
            return CompletableFuture.completedFuture(new ByteWriter());
        });
        new AbandonedRestores(context, replicas)
                .start(
                        calls,
                        () -> running.values().stream()
                                .flatMap(one -> one.job().building().stream())
                                .toList());
    }

    /** Gives its ID, which names this node. */
    public String begin(RestoreRequest request) {
        Archive archive = tools.archives().open(request.url());
        if (request.partitions() > 0) {
            context.directory().requireRoomFor("", request.partitions());
        }
        String id = self + "-" + ArchivePaths.number(context.loop().random().nextLong());
        var job = new RestoreJob(tools, archive, request);
        keep(id, job);
        job.start(names -> announce(new TakeOverRestores(job.begunMillis(), names)));
        return id;
    }

    /** Waits a moment for the end. The first {@code after} results are left out. */
    public CompletableFuture<RestoreProgress> progress(String id, int after, long deadline) {
        Matcher parts = ID.matcher(id);
        if (!parts.matches() || !context.directory().backups().nodes().contains(parts.group(1))) {
            return CompletableFuture.failedFuture(unknown());
        }
        var request = new AskRestore(id, after).encode();
        return context.groups()
                .toNode(parts.group(1), ShardEntry.CONTROL_GROUP, Method.ASK_RESTORE, request, deadline)
                .thenApply(RestoreProgress::read)
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNAVAILABLE
                        ? ServiceException.failed(
                                Failure.UNAVAILABLE,
                                "node " + parts.group(1)
                                        + ", which runs the restore, does not answer; if it is down, run the restore again")
                        : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<ByteWriter> answer(String id, int after) {
        Running found = running.get(id);
        if (found == null) {
            throw unknown();
        }
        keep(id, found.job());
        return found.job()
                .endOrAfter(WAIT_MILLIS)
                .thenApply(_ -> found.job().progress(after).writeTo(new ByteWriter()));
    }

    private void announce(TakeOverRestores later) {
        giveWayTo(later);
        ByteWriter request = later.encode();
        context.directory()
                .backups()
                .nodes()
                .forEach(node -> Futures.detach(context.groups()
                        .toNode(
                                node,
                                ShardEntry.CONTROL_GROUP,
                                Method.TAKE_OVER_RESTORES,
                                request,
                                context.deadline())));
    }

    private void giveWayTo(TakeOverRestores later) {
        running.values().stream()
                .map(Running::job)
                .filter(job -> job.begunMillis() < later.begunMillis())
                .forEach(job -> job.giveWay(later.names()));
    }

    private void keep(String id, RestoreJob job) {
        Loop.Timer lapse = context.loop().schedule(UNASKED_MILLIS_MAX, () -> {
            running.remove(id);
            job.callOff();
        });
        Running before = running.put(id, new Running(job, lapse));
        if (before != null) {
            before.lapse().cancel();
        }
    }

    private static ServiceException unknown() {
        return new ServiceException(
                Failure.NOT_FOUND,
                "no such restore is running. Its node may have restarted, or nobody asked after it for a minute; run it again");
    }
}

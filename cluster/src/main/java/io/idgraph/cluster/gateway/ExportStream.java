package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.read.ExportPins;
import io.idgraph.cluster.read.ExportPins.Pin;
import io.idgraph.cluster.read.ReadMessages.KeepExport;
import io.idgraph.cluster.read.ReadMessages.PullExport;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Pulls an export's parts in turn, so that none lies idle while old versions pile up behind it. */
final class ExportStream implements IdentityService.Export {

    private final Loop loop;
    private final Calls calls;
    private final GroupCalls groups;
    private final int home;
    private final long asOf;
    private final long changesDigest;
    private final Deque<Source> sources = new ArrayDeque<>();

    /** Of a giant that comes in pieces, which must follow one another. */
    private int membersToCome;

    private long usedAtMillis;
    private boolean hasLapsed;

    ExportStream(Loop loop, Calls calls, GroupCalls groups, int home, ByteReader opened) {
        this.home = home;
        this.loop = loop;
        this.groups = groups;
        this.calls = calls;
        asOf = opened.varint();
        changesDigest = opened.i64();
        opened.list(Pin::read).forEach(pin -> sources.add(new Source(pin, 0)));
        usedAtMillis = loop.millis();
        loop.schedule(ExportPins.KEEP_MILLIS, this::keepPins);
    }

    @Override
    public long asOf() {
        return asOf;
    }

    @Override
    public long changesDigest() {
        return changesDigest;
    }

    @Override
    public CompletableFuture<@Nullable List<ProfileView>> next() {
        if (hasLapsed) {
            return ServiceException.failed(Failure.GONE, "the export lay idle for too long; start it again");
        }
        usedAtMillis = loop.millis();
        Source source = sources.peekFirst();
        if (source == null) {
            return CompletableFuture.completedFuture(null);
        }
        return pull(source).thenApply(reply -> {
            byte[] page = reply.optional(ByteReader::blob);
            boolean stillOpen = sources.remove(source);
            if (page == null || !stillOpen) {
                release(source);
                return List.of();
            }
            List<ProfileView> profiles = ProfileExport.decode(page);
            ProfileView last = profiles.getLast();
            membersToCome = (membersToCome > 0 ? membersToCome : last.size())
                    - Objects.requireNonNull(last.members()).size();
            var following = new Source(source.pin(), source.nextPage() + 1);
            if (membersToCome > 0) {
                sources.addFirst(following);
            } else {
                sources.addLast(following);
            }
            return profiles;
        });
    }

    @Override
    public void close() {
        sources.forEach(this::release);
        sources.clear();
    }

    boolean hasEnded() {
        return sources.isEmpty();
    }

    /** Lets the nodes tell a slow reader from one that is gone. */
    private void keepPins() {
        if (hasEnded()) {
            return;
        }
        if (loop.millis() - usedAtMillis >= ExportPins.IDLE_MILLIS_MAX) {
            hasLapsed = true;
            close();
            return;
        }
        Map<String, List<Long>> byNode = new TreeMap<>();
        sources.forEach(source -> byNode.computeIfAbsent(source.pin().node(), _ -> new ArrayList<>())
                .add(source.pin().id()));
        byNode.forEach((node, ids) -> Futures.detach(groups.toNode(
                node, home, Method.KEEP_EXPORT, new KeepExport(ids).encode(), loop.millis() + ExportPins.KEEP_MILLIS)));
        loop.schedule(ExportPins.KEEP_MILLIS, this::keepPins);
    }

    private CompletableFuture<ByteReader> pull(Source source) {
        var request = new PullExport(source.pin().id(), source.nextPage()).encode();
        return groups.toNode(
                source.pin().node(), home, Method.PULL_EXPORT, request, loop.millis() + HomeRouter.CALL_MILLIS_MAX);
    }

    private void release(Source source) {
        source.pin().close(calls);
    }

    private record Source(Pin pin, int nextPage) {}
}

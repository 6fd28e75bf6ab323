package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.read.ExportPins.Pin;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Pulls an export's parts in turn, so that none lies idle while old versions pile up behind it. */
final class ExportStream implements IdentityService.Export {
    private static final long PULL_MILLIS = Gateway.CALL_MILLIS_MAX / 2;

    private final Calls calls;
    private final long asOf;
    private final Deque<Source> sources = new ArrayDeque<>();

    /** Of a giant that comes in pieces, which must follow one another. */
    private int membersToCome;

    ExportStream(Calls calls, ByteReader opened) {
        this.calls = calls;
        asOf = opened.varint();
        opened.list(Pin::read).forEach(pin -> sources.add(new Source(pin, 0)));
    }

    @Override
    public long asOf() {
        return asOf;
    }

    @Override
    public CompletableFuture<@Nullable List<ProfileView>> next() {
        Source source = sources.peekFirst();
        if (source == null) {
            return CompletableFuture.completedFuture(null);
        }
        return pull(source).exceptionallyCompose(_ -> pull(source)).thenApply(reply -> {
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

    private CompletableFuture<ByteReader> pull(Source source) {
        var request = new ByteWriter().i64(source.pin().id()).varint(source.nextPage());
        return calls.call(source.pin().node(), Method.PULL_EXPORT, request, PULL_MILLIS);
    }

    private void release(Source source) {
        source.pin().close(calls);
    }

    private record Source(Pin pin, int nextPage) {}
}

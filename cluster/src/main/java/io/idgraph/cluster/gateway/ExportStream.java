package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.read.ExportPins.Pin;
import io.idgraph.cluster.read.PinReader;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.rpc.Calls;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Pulls an export's parts in turn, so that none lies idle while old versions pile up behind it. */
final class ExportStream implements IdentityService.Export {
    private final long asOf;
    private final Deque<PinReader> sources = new ArrayDeque<>();

    /** Of a giant that comes in pieces, which must follow one another. */
    private int membersToCome;

    ExportStream(Calls calls, ByteReader opened) {
        asOf = TenantInfo.read(opened).position();
        opened.list(Pin::read).forEach(pin -> sources.add(new PinReader(calls, pin)));
    }

    @Override
    public long asOf() {
        return asOf;
    }

    @Override
    public CompletableFuture<@Nullable List<ProfileView>> next() {
        PinReader source = sources.peekFirst();
        if (source == null) {
            return CompletableFuture.completedFuture(null);
        }
        return source.next().thenApply(page -> {
            boolean stillOpen = sources.remove(source);
            if (page.isEmpty() || !stillOpen) {
                return List.of();
            }
            List<ProfileView> profiles = ProfileExport.decode(page.get());
            ProfileView last = profiles.getLast();
            membersToCome = (membersToCome > 0 ? membersToCome : last.size())
                    - Objects.requireNonNull(last.members()).size();
            if (membersToCome > 0) {
                sources.addFirst(source);
            } else {
                sources.addLast(source);
            }
            return profiles;
        });
    }

    @Override
    public void close() {
        sources.forEach(PinReader::close);
        sources.clear();
    }
}

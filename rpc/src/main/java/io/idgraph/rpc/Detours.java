package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches a node through a third one while only the direct link is broken. Both ends of such a link keep their
 * majorities, so no election would ever bring their shards back within each other's reach.
 */
final class Detours {
    /** The direct ping gets longer, so that a node that is merely slow fails both or neither. */
    private static final long DIRECT_PING_MILLIS = 600;

    private static final long RELAYED_PING_MILLIS = 300;
    private static final long RECHECK_MILLIS = 2_000;
    private static final Method[] METHODS = Method.values();

    private final Loop loop;
    private final Calls calls;
    private final Map<String, String> relays = new HashMap<>();
    private final Set<String> watched = new HashSet<>();

    Detours(Loop loop, Calls calls) {
        this.loop = loop;
        this.calls = calls;
        calls.serve(Method.PING, (_, _) -> CompletableFuture.completedFuture(new ByteWriter()));
        calls.serve(Method.RELAY, (_, request, limit) -> passOn(request, limit));
    }

    /** Like {@link Calls#call}, by whichever way is known to work. */
    CompletableFuture<ByteReader> call(String node, Method method, ByteWriter request, long timeoutMillis) {
        String relay = relays.get(node);
        return relay == null
                ? calls.call(node, method, request, timeoutMillis)
                : callThrough(relay, node, method, request, timeoutMillis);
    }

    /** A node has not answered. Finds out whether it answers through the other one. */
    void suspect(String node, String relay) {
        if (!node.equals(calls.localNode()) && watched.add(node)) {
            compareWays(node, relay);
        }
    }

    private void compareWays(String node, String relay) {
        var direct = answers(calls.call(node, Method.PING, new ByteWriter(), DIRECT_PING_MILLIS));
        var relayed = answers(callThrough(relay, node, Method.PING, new ByteWriter(), RELAYED_PING_MILLIS));
        Futures.onSuccess(
                direct.thenCombine(relayed, (directWorks, relayWorks) -> !directWorks && relayWorks), needed -> {
                    if (!needed) {
                        relays.remove(node);
                        watched.remove(node);
                        return;
                    }
                    if (relays.put(node, relay) == null) {
                        calls.abandon(node);
                    }
                    loop.schedule(RECHECK_MILLIS, () -> compareWays(node, relay));
                });
    }

    private CompletableFuture<ByteReader> callThrough(
            String relay, String node, Method method, ByteWriter request, long timeoutMillis) {
        var envelope = new ByteWriter()
                .string(node)
                .constant(method)
                .zigzag(timeoutMillis)
                .raw(request.array(), 0, request.size());
        return calls.call(relay, Method.RELAY, envelope, timeoutMillis);
    }

    private CompletableFuture<ByteWriter> passOn(ByteReader envelope, TimeLimit limit) {
        String node = envelope.string();
        Method method = envelope.constant(METHODS);
        long timeoutMillis = Math.min(envelope.zigzag(), limit.millisLeft());
        return calls.call(node, method, rest(envelope), timeoutMillis).thenApply(Detours::rest);
    }

    private static ByteWriter rest(ByteReader in) {
        return new ByteWriter().raw(in.array(), in.position(), in.remaining());
    }

    private static CompletableFuture<Boolean> answers(CompletableFuture<ByteReader> ping) {
        return ping.handle((_, thrown) -> thrown == null);
    }
}

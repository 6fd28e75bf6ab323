package io.idgraph.rpc;

import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Requests and replies between nodes. A request may run more than once, so every handler must allow for that. */
public final class Calls {
    private static final int HEADER_BYTES_MAX = 16;
    private static final int RECENT_REQUESTS_MAX = 4_096;
    private static final Kind[] KINDS = Kind.values();
    private static final Method[] METHODS = Method.values();
    private static final Failure[] FAILURES = Failure.values();

    private final Loop loop;
    private final Network network;
    private final Beat beat;
    private final Map<Method, Handler> handlers = new EnumMap<>(Method.class);
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final LongLinkedOpenHashSet recentRequests = new LongLinkedOpenHashSet();
    private long nextCallId;

    public Calls(Platform platform) {
        loop = platform.loop();
        network = platform.network();
        beat = platform.beat();
        // A random start keeps a late reply to this node's previous life from matching a new call.
        nextCallId = loop.random().nextLong();
        network.listen(Network.Lane.CALLS, this::receive);
        network.onUnreachable(this::abandon);
    }

    public void serve(Method method, Handler handler) {
        handlers.put(method, handler);
    }

    public String localNode() {
        return network.localNode();
    }

    /** Always completes, and fails only with a {@link ServiceException}. A call to this node copies nothing. */
    public CompletableFuture<ByteReader> call(String node, Method method, ByteWriter request, long timeoutMillis) {
        long callId = nextCallId++;
        var reply = new CompletableFuture<ByteReader>();
        pending.put(callId, new Pending(node, reply, loop.schedule(timeoutMillis, () -> giveUp(callId))));
        if (node.equals(localNode())) {
            loop.execute(() -> Futures.whenDone(run(method, node, request.reader()), (body, thrown) -> {
                if (thrown == null) {
                    take(callId).complete(body.reader());
                } else {
                    take(callId).completeExceptionally(thrown);
                }
            }));
        } else {
            send(node, method, Kind.REQUEST, callId, method.ordinal(), request);
        }
        return reply;
    }

    /** Stops waiting for every call to a node that seems to be gone. */
    public void abandon(String node) {
        List.copyOf(pending.entrySet()).stream()
                .filter(call -> call.getValue().node().equals(node))
                .forEach(call -> giveUp(call.getKey()));
    }

    void abandonAll() {
        List.copyOf(pending.keySet()).forEach(this::giveUp);
    }

    private void giveUp(long callId) {
        take(callId).completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "a node did not answer"));
    }

    /** The call's future, or a throwaway one if it has already ended. */
    private CompletableFuture<ByteReader> take(long callId) {
        Pending call = pending.remove(callId);
        if (call == null) {
            return new CompletableFuture<>();
        }
        call.timeout().cancel();
        return call.reply();
    }

    private void receive(String from, byte[] message) {
        var in = new ByteReader(message);
        Kind kind = in.constant(KINDS);
        long callId = in.i64();
        if (kind == Kind.REQUEST && isRepeat(callId)) {
            return;
        }
        switch (kind) {
            case REQUEST -> answer(from, callId, in.constant(METHODS), in);
            case REPLY -> {
                in.skip(1);
                take(callId).complete(in);
            }
            case ERROR -> {
                var error = new ServiceException(in.constant(FAILURES), in.string());
                take(callId).completeExceptionally(error);
            }
        }
    }

    private void answer(String caller, long callId, Method method, ByteReader request) {
        Futures.whenDone(run(method, caller, request), (body, thrown) -> {
            if (thrown == null) {
                send(caller, method, Kind.REPLY, callId, 0, body);
            } else {
                var error = ServiceException.of(thrown);
                send(
                        caller,
                        method,
                        Kind.ERROR,
                        callId,
                        error.failure().ordinal(),
                        new ByteWriter().string(error.getMessage()));
            }
        });
    }

    /** If the network repeated a write, one copy could be answered "nothing was saved" while the other is saved. */
    private boolean isRepeat(long callId) {
        if (recentRequests.size() > RECENT_REQUESTS_MAX) {
            recentRequests.removeFirstLong();
        }
        return !recentRequests.add(callId);
    }

    private CompletableFuture<ByteWriter> run(Method method, String from, ByteReader request) {
        Handler handler = handlers.get(method);
        if (handler == null) {
            return ServiceException.failed(Failure.TRY_OTHER_NODE, "");
        }
        try {
            return handler.handle(from, request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void send(String node, Method method, Kind kind, long callId, int code, ByteWriter body) {
        byte[] message = new ByteWriter(HEADER_BYTES_MAX)
                .constant(kind)
                .i64(callId)
                .u8(code)
                .followedBy(body.reader());
        if (method.keepsBeat()) {
            beat.send(node, Network.Lane.CALLS, message);
        } else if (method.isExpress()) {
            network.sendExpress(node, Network.Lane.CALLS, message);
        } else {
            network.send(node, Network.Lane.CALLS, message);
        }
    }

    /** Answers one method. It may throw in place of returning a failed future. */
    public interface Handler {
        CompletableFuture<ByteWriter> handle(String fromNode, ByteReader request);
    }

    private enum Kind {
        REQUEST,
        REPLY,
        ERROR
    }

    private record Pending(String node, CompletableFuture<ByteReader> reply, Loop.Timer timeout) {}
}

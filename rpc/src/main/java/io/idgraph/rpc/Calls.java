package io.idgraph.rpc;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Parcel;
import io.idgraph.platform.Platform;
import io.idgraph.rpc.PeerClocks.Moment;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Requests and replies between nodes. A request may run more than once, so every handler must allow for that. One that
 * {@linkplain Method#expires expires} does not begin once its call has timed out, however late it arrives.
 */
public final class Calls {
    private static final int HEADER_BYTES_MAX = 32;
    private static final int RECENT_REQUESTS_MAX = 4_096;
    private static final Kind[] KINDS = Kind.values();
    private static final Method[] METHODS = Method.values();
    private static final Failure[] FAILURES = Failure.values();

    private final Loop loop;
    private final Network network;
    private final GroupCommit beat;
    private final PeerClocks clocks;
    private final Map<Method, TimedHandler> handlers = new EnumMap<>(Method.class);
    private final Map<Long, Pending> pending = new LinkedHashMap<>();
    private final LongLinkedOpenHashSet recentRequests = new LongLinkedOpenHashSet();
    private @Nullable Membership membership;
    private long nextCallId;

    public Calls(Platform platform) {
        loop = platform.loop();
        network = platform.network();
        beat = platform.beat();
        // A random start keeps a late reply to this node's previous life from matching a new call.
        nextCallId = loop.random().nextLong();
        clocks = new PeerClocks(loop, nextCallId);
        network.listen(Network.Lane.CALLS, this::receive);
        network.onUnreachable(this::abandon);
    }

    public void serve(Method method, Handler handler) {
        serve(method, (from, request, _) -> handler.handle(from, request));
    }

    public void serve(Method method, TimedHandler handler) {
        handlers.put(method, handler);
    }

    public void consult(Membership known) {
        membership = known;
    }

    public String localNode() {
        return network.localNode();
    }

    /** Always completes, and fails only with a {@link ServiceException}. No request or reply may be changed once it is handed over. */
    public CompletableFuture<ByteReader> call(String node, Method method, ByteWriter request, long timeoutMillis) {
        long callId = nextCallId++;
        var reply = new CompletableFuture<ByteReader>();
        long deadline = loop.millis() + timeoutMillis;
        var call =
                new Pending(node, method, request, deadline, reply, loop.schedule(timeoutMillis, () -> giveUp(callId)));
        pending.put(callId, call);
        if (node.equals(localNode())) {
            TimeLimit limit = method.expires() ? () -> deadline - loop.millis() : TimeLimit.NONE;
            Executor when = method.isExpress() ? loop::executeFirst : loop;
            when.execute(() -> Futures.whenDone(run(method, node, request.reader(), limit), (body, thrown) -> {
                if (thrown == null) {
                    take(callId).complete(body.reader());
                } else {
                    take(callId).completeExceptionally(thrown);
                }
            }));
        } else {
            sendRequest(callId, call);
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
        loop.nameTaskAfter(call.method());
        return call.reply();
    }

    private void receive(String from, byte[] message) {
        var in = new ByteReader(message);
        Kind kind = in.constant(KINDS);
        long callId = in.i64();
        Moment moment = Moment.read(in);
        if (kind != Kind.REQUEST && kind != Kind.REQUEST_IN_DOUBT) {
            clocks.heard(from, moment);
        }
        switch (kind) {
            case REQUEST, REQUEST_IN_DOUBT -> {
                int method = in.u8();
                if (method < METHODS.length) {
                    admit(from, kind, callId, METHODS[method], in, moment);
                } else {
                    String why = localNode() + " runs a release that does not know the method " + method;
                    answer(from, callId, Method.PING, ServiceException.failed(Failure.INVALID, why));
                }
            }
            case LATE -> sendAgainIfInTime(callId);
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

    private void admit(String caller, Kind kind, long callId, Method method, ByteReader request, Moment end) {
        TimeLimit limit = method.expires() ? clocks.until(end) : TimeLimit.NONE;
        if (limit.millisLeft() < 0 && !recentRequests.contains(callId)) {
            send(caller, method, Kind.LATE, callId, clocks.now(), 0, new ByteWriter());
        } else if (!isRepeat(callId)) {
            boolean isRefused = kind == Kind.REQUEST_IN_DOUBT && membership != null && membership.hasLeft(caller);
            CompletableFuture<ByteWriter> outcome = isRefused
                    ? ServiceException.failed(Failure.UNAVAILABLE, "the calling node has left the cluster")
                    : run(method, caller, request, limit);
            answer(caller, callId, method, outcome);
        }
    }

    /** The request may only have seemed late, for want of the reading that its refusal has now brought. */
    private void sendAgainIfInTime(long callId) {
        Pending call = pending.get(callId);
        if (call != null && clocks.leavesTime(call.deadline())) {
            sendRequest(callId, call);
        }
    }

    private void sendRequest(long callId, Pending call) {
        Method method = call.method();
        Moment end = method.expires() ? clocks.onClockOf(call.node(), call.deadline()) : Moment.UNKNOWN;
        // Control calls are how it learns the truth.
        boolean inDoubt = method != Method.CONTROL && membership != null && membership.isInDoubt();
        send(
                call.node(),
                method,
                inDoubt ? Kind.REQUEST_IN_DOUBT : Kind.REQUEST,
                callId,
                end,
                method.ordinal(),
                call.request());
    }

    private void answer(String caller, long callId, Method method, CompletableFuture<ByteWriter> outcome) {
        Futures.whenDone(outcome, (body, thrown) -> {
            if (thrown == null) {
                send(caller, method, Kind.REPLY, callId, clocks.now(), 0, body);
            } else {
                var error = ServiceException.of(thrown);
                send(
                        caller,
                        method,
                        Kind.ERROR,
                        callId,
                        clocks.now(),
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

    private CompletableFuture<ByteWriter> run(Method method, String from, ByteReader request, TimeLimit limit) {
        if (limit.millisLeft() < 0) {
            return ServiceException.failed(Failure.UNAVAILABLE, "the call's time is over");
        }
        TimedHandler handler = handlers.get(method);
        if (handler == null) {
            return ServiceException.failed(Failure.TRY_OTHER_NODE, "");
        }
        loop.nameTaskAfter(method);
        try {
            return handler.handle(from, request, limit);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void send(String node, Method method, Kind kind, long callId, Moment moment, int code, ByteWriter body) {
        ByteWriter head = moment.writeTo(
                        new ByteWriter(HEADER_BYTES_MAX).constant(kind).i64(callId))
                .u8(code);
        var message = new Parcel(List.of(head.reader(), body.reader()));
        if (method.keepsBeat()) {
            beat.send(node, Network.Lane.CALLS, message);
        } else if (method.isExpress()) {
            network.sendExpress(node, Network.Lane.CALLS, message.toBytes());
        } else {
            network.send(node, Network.Lane.CALLS, message);
        }
    }

    /** Answers one method. It may throw in place of returning a failed future. */
    public interface Handler {
        CompletableFuture<ByteWriter> handle(String fromNode, ByteReader request);
    }

    /** The same, for work that may have to wait. There is a limit only if the method {@linkplain Method#expires expires}. */
    public interface TimedHandler {
        CompletableFuture<ByteWriter> handle(String fromNode, ByteReader request, TimeLimit limit);
    }

    /** A node refuses the calls of one that has left the cluster, and may have taken them on before it knew that. */
    public interface Membership {
        /** Whether this node may be acting on a belief that it is a member, which nobody has confirmed. */
        boolean isInDoubt();

        boolean hasLeft(String node);
    }

    /** A request names the moment at which it expires, and the others that at which they were sent. */
    private enum Kind {
        REQUEST,
        REPLY,
        ERROR,
        LATE,
        REQUEST_IN_DOUBT
    }

    private record Pending(
            String node,
            Method method,
            ByteWriter request,
            long deadline,
            CompletableFuture<ByteReader> reply,
            Loop.Timer timeout) {}
}

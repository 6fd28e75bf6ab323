package io.idgraph.server.api;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Request;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Saves one connection's writes to a tenant in the order of their requests, also where one was answered before its fate was
 * known. The next waits for it. One that ends in doubt may land at any time, so no later one is sent, and the connection
 * ends. The same goes for one that was answered as unavailable before it was sent, since its client will send it again.
 * So will the client of one that was overloaded. New connections cost much then, but no node can tell whether its
 * refusal was read before the next request left.
 */
final class WriteOrder {
    private static final AttributeKey<WriteOrder> OF_CONNECTION = AttributeKey.valueOf("write order");

    /** No tenant can have this name. */
    private static final String EVERY_TENANT = "*";

    /** By tenant, a write that is under way or has ended in doubt. Only the loop uses it. */
    private final Map<String, Unsettled> unsettled = new HashMap<>();

    /** Writes under way whose tenants are listed as unsettled only if a later request comes before they end. */
    private final Map<ShardWrite, Turn> unlisted = new HashMap<>();

    private final Set<String> stopped = ConcurrentHashMap.newKeySet(0);

    /** @param mayGoOn completes with false if the earlier write has ended in doubt */
    private record Waiter(TimeLimit limit, CompletableFuture<Boolean> mayGoOn) {}

    private static final class Unsettled {
        private final Queue<Waiter> waiters = new ArrayDeque<>(1);
        private boolean isInDoubt;

        /** Lets go of those whose time is over, so that one slow write does not keep every later request in memory. */
        CompletableFuture<Boolean> await(TimeLimit limit) {
            if (isInDoubt) {
                return CompletableFuture.completedFuture(false);
            }
            while (!waiters.isEmpty() && waiters.element().limit().millisLeft() < 0) {
                waiters.remove().mayGoOn().complete(true);
            }
            var waiter = new Waiter(limit, new CompletableFuture<>());
            waiters.add(waiter);
            return waiter.mayGoOn();
        }

        void end(boolean isKnown) {
            isInDoubt = !isKnown;
            while (!waiters.isEmpty()) {
                waiters.remove().mayGoOn().complete(isKnown);
            }
        }
    }

    private WriteOrder() {}

    /** To be called on the request's thread. */
    static Turn turnOf(Call call) {
        return new Turn(of(call.request()), call.request(), call.limit());
    }

    /** To be called on the request's thread, before it is answered. Without a tenant, it stops the writes to all. */
    static void stopBehind(Request request, @Nullable String tenant) {
        of(request).stopped.add(tenant == null ? EVERY_TENANT : tenant);
        request.endConnection();
    }

    /** The same, but the connection ends only once a later write is refused while none of that tenant's is under way. */
    static void stopAndLinger(Request request, String tenant) {
        of(request).stopped.add(tenant);
        request.ifPipelining(request::endConnection);
    }

    private static WriteOrder of(Request request) {
        Attribute<WriteOrder> kept = request.ofConnection(OF_CONNECTION);
        if (kept.get() == null) {
            kept.set(new WriteOrder());
        }
        return kept.get();
    }

    /** One request's place in the order. */
    record Turn(WriteOrder order, Request request, TimeLimit limit) {
        /** To be called on the loop. Once the request's time is over, the next may have begun, so nothing is sent. */
        <T> CompletableFuture<T> take(String tenant, Supplier<CompletableFuture<T>> write) {
            listEarlierWrites();
            Unsettled earlier = order.unsettled.get(tenant);
            if (limit.millisLeft() < 0) {
                return notSent("the request has waited too long to begin");
            }
            if (isStopped(tenant)) {
                if (earlier == null) {
                    request.endConnection();
                }
                return notSent("an earlier write on this connection has to be sent again");
            }
            if (earlier == null) {
                return send(tenant, write);
            }
            return earlier.await(limit)
                    .thenCompose(mayGoOn -> mayGoOn
                            ? take(tenant, write)
                            : notSent("an earlier write on this connection may still be saved"));
        }

        /** On the loop. If it returns true, the caller must send the write at once. If not, each part must {@link #take} a turn. */
        boolean takeAll(ShardWrite write) {
            listEarlierWrites();
            if (limit.millisLeft() < 0 || isAnyHeldUp(write)) {
                return false;
            }
            order.unlisted.put(write, this);
            write.onPartEnd(part -> {
                if (write.failure(part) != null) {
                    ended(write.tenant(part).name(), write.failure(part));
                }
            });
            Futures.whenDone(write.done(), (_, _) -> order.unlisted.remove(write));
            return true;
        }

        private boolean isAnyHeldUp(ShardWrite write) {
            if (order.unsettled.isEmpty() && order.stopped.isEmpty()) {
                return false;
            }
            return IntStream.range(0, write.parts())
                    .mapToObj(part -> write.tenant(part).name())
                    .anyMatch(tenant -> order.unsettled.containsKey(tenant) || isStopped(tenant));
        }

        private boolean isStopped(String tenant) {
            return order.stopped.contains(tenant) || order.stopped.contains(EVERY_TENANT);
        }

        private void listEarlierWrites() {
            if (order.unlisted.isEmpty()) {
                return;
            }
            order.unlisted.entrySet().removeIf(earlier -> {
                boolean isOfOtherRequest = !earlier.getValue().request.equals(request);
                if (isOfOtherRequest) {
                    earlier.getValue().list(earlier.getKey());
                }
                return isOfOtherRequest;
            });
        }

        private void list(ShardWrite write) {
            for (int part = 0; part < write.parts(); part++) {
                if (!write.hasEnded(part)) {
                    order.unsettled.put(write.tenant(part).name(), new Unsettled());
                }
            }
            write.onPartEnd(part -> ended(write.tenant(part).name(), write.failure(part)));
        }

        private <T> CompletableFuture<T> send(String tenant, Supplier<CompletableFuture<T>> write) {
            order.unsettled.put(tenant, new Unsettled());
            return Futures.attempt(write).whenComplete((_, thrown) -> ended(tenant, thrown));
        }

        private void ended(String tenant, @Nullable Throwable thrown) {
            Unsettled sent = order.unsettled.computeIfAbsent(tenant, _ -> new Unsettled());
            boolean isKnown = !isUnavailable(thrown);
            if (isOverloaded(thrown)) {
                order.stopped.add(tenant);
                request.endConnection();
            }
            if (isKnown) {
                order.unsettled.remove(tenant);
            } else {
                request.endConnection();
            }
            sent.end(isKnown);
        }
    }

    static boolean isUnavailable(@Nullable Throwable thrown) {
        return thrown != null && Api.errorOf(thrown).code().equals(HttpError.UNAVAILABLE);
    }

    static boolean isOverloaded(@Nullable Throwable thrown) {
        return thrown != null && Api.errorOf(thrown).status() == 429;
    }

    private static <T> CompletableFuture<T> notSent(String why) {
        return ServiceException.failed(Failure.UNAVAILABLE, why + "; send this one again");
    }
}

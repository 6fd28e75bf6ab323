package io.idgraph.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * Batches a stream of events for any number of tenants, in requests that they share. Thread-safe.
 *
 * <p>Each tenant's events are saved in the order they were added, also through retries. A tenant in trouble is retried
 * apart from the others, and overload is waited out for as long as it lasts, unless its nodes are full. If its events fail for good, so do its later ones, and it takes no more until {@link #resume}.
 * Futures complete on the writer's threads, so their callbacks must not call the writer.
 */
public final class MultiTenantWriter implements AutoCloseable {
    public static final int DEFAULT_BUFFER_BYTES = 32 << 20;

    /** How long healthy tenants wait for a late one in their request. Less would resend much of a busy cluster's work. */
    private static final Duration FIRST_ATTEMPT = Duration.ofSeconds(1);

    private static final Duration BUSY_MEMORY = Duration.ofSeconds(10);

    /** @param busyUntil while the whole cluster is slow, a short first attempt would only have all its work sent again */
    private record Cluster(IdgraphClient client, Caller caller, Request post, AtomicReference<Deadline> busyUntil)
            implements WriteScheduler.Target {
        @Override
        public int cellOf(String tenant) {
            return caller.router().cellOf(tenant);
        }

        @Override
        public List<Result> send(
                WriteScheduler.Group group, String firstTenant, List<byte[]> events, Attempts attempts) {
            return group.trouble() == TenantBacklog.Trouble.TOO_BUSY
                    ? sendAlone(firstTenant, events, attempts)
                    : sendShared(group, events, attempts);
        }

        /** Whatever else a node has against the tenant is left to a shared request, which gives each event its result. */
        private List<Result> sendAlone(String tenant, List<byte[]> events, Attempts attempts) {
            Request request = post.under(Request.get("v1", "tenants", tenant));
            Predicate<IdgraphException> handsBack = failure -> switch (failure.code()) {
                case IdgraphException.OVERLOADED, IdgraphException.OVER_QUOTA -> true;
                case "unavailable", "set_aside", "unknown_tenant", "forbidden" -> true;
                default -> false;
            };
            Router.Way way = caller.router().toTenant(tenant);
            return new BatchSender(
                            body -> caller.call(
                                    new RoutedCall<>(
                                            way,
                                            request.withBody(body),
                                            Http.WHOLE,
                                            caller.policy().deadline(null),
                                            null),
                                    attempts,
                                    handsBack),
                            handsBack)
                    .send(events);
        }

        private List<Result> sendShared(WriteScheduler.Group group, List<byte[]> events, Attempts attempts) {
            boolean mayWait = group.trouble() != TenantBacklog.Trouble.NONE
                    || !Objects.requireNonNull(busyUntil.get()).hasPassed()
                    || !caller.policy().allowsRetries();
            Deadline slowFrom = Deadline.in(FIRST_ATTEMPT.dividedBy(2));
            Request request = post.under(Request.get("v1"));
            Router.Way way = caller.router().toCell(group.cell());
            var lastNode = new AtomicReference<URI>();
            List<Result> results = new BatchSender(
                            body -> caller.call(
                                    new RoutedCall<>(
                                            blamed -> lastNode.updateAndGet(unused -> way.pick(blamed)),
                                            request.withBody(body),
                                            Http.WHOLE,
                                            caller.policy().deadline(null),
                                            mayWait ? RoutedCall.NODE_WAIT : FIRST_ATTEMPT),
                                    attempts,
                                    IdgraphException::isOverloaded),
                            IdgraphException::isOverloaded)
                    .send(events);
            // A node that is cut off together with another answers so, and does not fail the call.
            if (results.stream().anyMatch(result -> "unavailable".equals(result.reason()))) {
                caller.router().moveOnFrom(Objects.requireNonNull(lastNode.get()));
            } else if (slowFrom.hasPassed() && !group.trouble().isUnavailable()) {
                busyUntil.set(Deadline.in(BUSY_MEMORY));
            }
            return results;
        }

        @Override
        public Deadline expiryOf(Collection<TenantBacklog.Pending> events) {
            return events.stream().anyMatch(event -> EventJson.mayHaveDecisions(event.json()))
                    ? caller.lastExpiry()
                    : Deadline.in(Duration.ZERO);
        }

        @Override
        public void saved(String tenant, long position) {
            if (position > 0) {
                client.tenant(tenant).observe(position);
            }
        }
    }

    private final WriteBuffer buffer;
    private final WriteScheduler scheduler;
    private final Caller caller;

    MultiTenantWriter(IdgraphClient client, Caller caller, EventFormat format, boolean withProfiles, int bufferBytes) {
        this.caller = caller;
        buffer = new WriteBuffer(bufferBytes, true);
        scheduler = new WriteScheduler(
                buffer,
                new Cluster(client, caller, format.request(withProfiles), new AtomicReference<>(Deadline.now())),
                caller.policy(),
                withProfiles ? format : null);
    }

    /** Queues an event. Blocks while the tenant holds as much of the buffer as is still free, and throws if the tenant has failed. */
    public CompletableFuture<Result> add(String tenant, Event event) {
        return enqueue(tenant, EventJson.of(event));
    }

    /**
     * The same for an event that is already JSON in UTF-8. It is refused if its own {@code tenant} field names another. Anything but
     * one JSON object is refused at once, as {@code malformed_json}.
     */
    public CompletableFuture<Result> addJson(String tenant, byte[] event) {
        return EventJson.isOneObject(event)
                ? enqueue(tenant, event)
                : CompletableFuture.completedFuture(EventJson.MALFORMED);
    }

    /**
     * Asks the cluster for its last deletion of a tenant. A writer that may be idle calls this every second, so that events which
     * it takes while the cluster is out of reach go to no tenant that is made meanwhile.
     */
    public void hearDeletions() {
        caller.hearDeletions(caller.router().toAnyNode());
    }

    /** Lets a tenant that has failed take events again. To keep its order, first add again those that failed. */
    public void resume(String tenant) {
        buffer.resume(tenant);
    }

    /** Waits until every event added so far has its result. Then throws if any tenant has failed, even one resumed meanwhile. */
    public void flush() {
        buffer.flush();
    }

    /** Flushes, and takes no more events. */
    @Override
    public void close() {
        buffer.close();
    }

    private CompletableFuture<Result> enqueue(String tenant, byte[] object) {
        return Tenant.isName(tenant)
                ? scheduler.add(tenant, naming(tenant, object))
                : CompletableFuture.completedFuture(Result.refused("unknown_tenant", Tenant.NAME_RULE));
    }

    /** A node goes by the first {@code tenant} of an event. */
    private static byte[] naming(String tenant, byte[] object) {
        int rest = skipSpace(object, skipSpace(object, 0) + 1);
        byte[] head = ("{\"tenant\":\"" + tenant + (object[rest] == '}' ? "\"" : "\",")).getBytes(US_ASCII);
        return ByteBuffer.allocate(head.length + object.length - rest)
                .put(head)
                .put(object, rest, object.length - rest)
                .array();
    }

    private static int skipSpace(byte[] json, int from) {
        int at = from;
        while (Character.isWhitespace(json[at])) {
            at++;
        }
        return at;
    }
}

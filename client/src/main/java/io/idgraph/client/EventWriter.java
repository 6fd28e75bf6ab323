package io.idgraph.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Batches a stream of events for one tenant. Thread-safe.
 *
 * <p>One request is in flight at a time, so no event overtakes an earlier one that is being retried; what is added
 * meanwhile becomes the next request. Overload is waited out for as long as it lasts. If a request fails for good, so does everything after it, and the writer takes
 * no more. Futures complete in order on the writer's thread, so their callbacks must not call the writer.
 */
public final class EventWriter implements AutoCloseable {
    public static final int DEFAULT_BUFFER_BYTES = 8 << 20;

    private record OneTenant(Function<Attempts, BatchSender> sender, Session session) implements WriteScheduler.Target {
        @Override
        public int cellOf(String tenant) {
            return Router.NO_CELL;
        }

        @Override
        public List<Result> send(
                WriteScheduler.Group group, String firstTenant, List<byte[]> events, Attempts attempts) {
            return sender.apply(attempts).send(events);
        }

        @Override
        public void saved(String tenant, long position) {
            session.observe(position);
        }
    }

    private final String tenant;
    private final WriteBuffer buffer;
    private final WriteScheduler scheduler;

    EventWriter(
            String tenant,
            Session session,
            Function<Attempts, BatchSender> sender,
            RetryPolicy policy,
            @Nullable EventFormat withProfiles,
            int bufferBytes) {
        this.tenant = tenant;
        buffer = new WriteBuffer(bufferBytes, false);
        scheduler = new WriteScheduler(buffer, new OneTenant(sender, session), policy, withProfiles);
    }

    /** Queues an event. Blocks while the buffer is full. */
    public CompletableFuture<Result> add(Event event) {
        return scheduler.add(tenant, EventJson.of(event));
    }

    /**
     * Queues an event that is already JSON in UTF-8, and keeps the array. Anything but one JSON object is refused at
     * once, as {@code malformed_json}.
     */
    public CompletableFuture<Result> addJson(byte[] event) {
        return EventJson.isOneObject(event)
                ? scheduler.add(tenant, event)
                : CompletableFuture.completedFuture(EventJson.MALFORMED);
    }

    /** Waits until every event added so far has its result. Throws if the writer has failed. */
    public void flush() {
        buffer.flush();
    }

    /** Flushes, and takes no more events. */
    @Override
    public void close() {
        buffer.close();
    }
}

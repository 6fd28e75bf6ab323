package io.idgraph.testkit.load;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Runs loads. Each lane sends a batch, waits for its answer, then sends the batch's lookups. */
public final class Driver {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration OVERLOAD_PAUSE_MAX = Duration.ofSeconds(1);
    private static final int PROBE_THREADS_MAX = 256;

    /** So few that lookups of up to 100 ms never queue in the driver. */
    private static final int PROBES_PER_SECOND_PER_THREAD = 10;

    /**
     * How to send.
     *
     * @param toLeaders whether to go straight to each tenant's leader, rather than to any node
     * @param atLeast whether single lookups carry the tenant's newest acknowledged position and go to any node
     * @param members whether lookups ask for each profile's members
     */
    public record Settings(int lanes, boolean toLeaders, boolean atLeast, boolean members) {
        public Settings(int lanes, boolean toLeaders, boolean atLeast) {
            this(lanes, toLeaders, atLeast, false);
        }
    }

    private record Answered(Span span, Response response) {}

    private final Api api;
    private final Settings settings;
    private final Observer observer;
    private final Routes routes;
    private final Map<String, Long> positions = new ConcurrentHashMap<>();
    private final AtomicLong nextProbe = new AtomicLong();

    public Driver(Api api, Settings settings, Observer observer) {
        this.api = api;
        this.settings = settings;
        this.observer = observer;
        this.routes = new Routes(api, settings.toLeaders());
    }

    /** Runs a load to its end. Other threads may watch {@code measurement} meanwhile. */
    public void run(Load load, Measurement measurement) throws IOException {
        new Run(load, measurement, true).toEnd();
    }

    /** Like {@link #run}, but a batch that is answered 429 is dropped, with its lookups. */
    public void offer(Load load, Measurement measurement) throws IOException {
        new Run(load, measurement, false).toEnd();
    }

    /** Runs a load for as long as a task takes. */
    public Measurement runDuring(Load load, Workers.Task task) throws IOException {
        var measurement = new Measurement();
        var run = new Run(load, measurement, true);
        var background = new Workers();
        background.start(run::toEnd);
        try {
            task.run();
        } finally {
            run.endNanos = System.nanoTime();
            background.join();
        }
        return measurement;
    }

    private final class Run {
        private final Load load;
        private final Measurement measurement;
        private final Workers workers = new Workers();
        private final AtomicInteger lanesAtWork = new AtomicInteger(settings.lanes());
        private final boolean insists;
        private volatile long endNanos;

        Run(Load load, Measurement measurement, boolean insists) {
            this.insists = insists;
            this.load = load;
            this.measurement = measurement;
            this.endNanos = System.nanoTime() + load.limit().toNanos();
        }

        void toEnd() throws IOException {
            var pace = new Pace(load.eventsPerSecond());
            for (int lane = 0; lane < settings.lanes(); lane++) {
                workers.start(() -> sendBatches(pace));
            }
            if (load.probesPerSecond() > 0) {
                var probePace = new Pace(load.probesPerSecond());
                double threads = Math.min(PROBE_THREADS_MAX, load.probesPerSecond() / PROBES_PER_SECOND_PER_THREAD);
                for (int i = 0; i < threads; i++) {
                    workers.start(() -> sendProbes(probePace));
                }
            }
            workers.join();
        }

        private void sendBatches(Pace pace) throws IOException {
            while (System.nanoTime() < endNanos && !workers.hasFailed()) {
                long number = load.order().take();
                if (number == BatchOrder.NONE) {
                    break;
                }
                send(number, pace);
            }
            lanesAtWork.decrementAndGet();
        }

        private void send(long number, Pace pace) throws IOException {
            Traffic traffic = load.traffic();
            Supplier<Batch> again = () -> traffic.batch(number);
            Batch batch = again.get();
            if (batch.eventCount() > 0 && !write(batch, again, pace.awaitTurn(batch.eventCount()))) {
                return;
            }
            load.order().acknowledged(number);
            if (batch.lookups().isEmpty()) {
                return;
            }
            long sent = System.nanoTime();
            var lookup = new Observer.Lookup(batch.tenant(), () -> again.get().lookups(), false, Read.LATEST);
            Answered answered = lookUp(
                    lookup, Request.resolveAll(batch.tenant(), batch.lookups(), settings.members(), Read.LATEST));
            measurement.batchLookups.recordValue(answered.span().endNanos() - sent);
            measurement.lookups.add(batch.lookups().size());
        }

        private boolean write(Batch batch, Supplier<Batch> again, long dueNanos) throws IOException {
            long sent = System.nanoTime();
            Answered answered = call(
                    batch.tenant(),
                    Request.events(batch.tenant(), batch.events()),
                    false,
                    (node, response) -> observer.attempted(batch.tenant(), batch.eventCount(), node, sent, response));
            if (!answered.response().isOk()) {
                return false;
            }
            measurement.acknowledged(
                    batch.eventCount(), dueNanos, sent, answered.span().endNanos());
            if (settings.atLeast()) {
                positions.merge(batch.tenant(), answered.response().firstNumber("position"), Math::max);
            }
            observer.acknowledged(batch, again, answered.span(), answered.response());
            return true;
        }

        private void sendProbes(Pace pace) throws IOException {
            for (long due = pace.awaitTurn(1); lanesAtWork.get() > 0 && !workers.hasFailed(); due = pace.awaitTurn(1)) {
                Traffic.Probe probe = load.traffic().probe(nextProbe.getAndIncrement());
                long atLeast = settings.atLeast() ? positions.getOrDefault(probe.tenant(), 1L) : Read.LATEST;
                var lookup = new Observer.Lookup(probe.tenant(), () -> List.of(probe.identifier()), true, atLeast);
                Answered answered = lookUp(
                        lookup, Request.resolve(probe.tenant(), probe.identifier(), settings.members(), atLeast));
                measurement.singleLookups.recordValue(answered.span().endNanos() - due);
                measurement.lookups.increment();
            }
        }

        private Answered lookUp(Observer.Lookup lookup, Request request) throws IOException {
            Answered answered = call(lookup.tenant(), request, lookup.atLeast() != Read.LATEST, (_, _) -> {});
            observer.lookedUp(lookup, answered.span(), answered.response());
            return answered;
        }

        private Answered call(String tenant, Request request, boolean toAnyNode, BiConsumer<URI, Response> attempted)
                throws IOException {
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            long overloadPause = RETRY_PAUSE.toNanos();
            while (true) {
                URI node = toAnyNode ? api.anyNode() : routes.nodeFor(tenant);
                Answered answered = attempt(node, request);
                Response response = answered.response();
                attempted.accept(node, response);
                if (response.isAnswer()) {
                    return answered;
                }
                if (!response.asksForRetry() || System.nanoTime() > deadline) {
                    throw new IOException(request + " was answered " + response);
                }
                if (response.status() == Response.OVERLOADED) {
                    measurement.overloadedAttempts.increment();
                    if (!insists && request.isWrite()) {
                        return answered;
                    }
                    LockSupport.parkNanos(overloadPause);
                    overloadPause = Math.min(2 * overloadPause, OVERLOAD_PAUSE_MAX.toNanos());
                } else {
                    measurement.failedAttempts.increment();
                    routes.failed(tenant, node);
                    LockSupport.parkNanos(RETRY_PAUSE.toNanos());
                }
            }
        }

        private Answered attempt(URI node, Request request) {
            long start = System.nanoTime();
            Response response = api.send(node, request, Api.ANSWER_TIME);
            return new Answered(new Span(0, start, System.nanoTime()), response);
        }
    }
}

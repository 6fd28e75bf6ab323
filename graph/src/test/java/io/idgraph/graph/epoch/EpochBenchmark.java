package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Visit;
import io.idgraph.testkit.traffic.Visitor;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Times the stages of spread tenants' epochs on one thread, with one replica of everything and no network. The arguments
 * are the numbers of requests in an epoch, of tenants, of each one's slices, and of the epochs that a draft misses. A tenant
 * that misses any is rushed, and so not screened. journal/spread-cost.md says how to run it.
 */
final class EpochBenchmark {
    private static final int PEOPLE = 600_000;
    private static final int DRIVERS = 6;
    private static final int EVENTS_PER_REQUEST = 500;
    private static final int EVENTS_PER_ROUND = 1_500_000;
    private static final int ROUNDS = 6;
    private static final int PART_BYTES = 512 << 10;
    private static final int WORK_PER_TURN = 300;

    private enum Stage {
        PLAN(1),
        ANSWER(1),
        CATCH_UP(3),
        RUN(3),
        APPLY(3);

        final int replicas;

        Stage(int replicas) {
            this.replicas = replicas;
        }
    }

    private final com.sun.management.ThreadMXBean thread =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Memory memory = new Memory();
    private final Map<String, Tenant> tenants = new TreeMap<>();
    private final List<FieldTraffic> drivers = new ArrayList<>();
    private final long[] nanos = new long[Stage.values().length];
    private final Placement placement;
    private final int missed;
    private long allocated;
    private long lastNanos;
    private long lastAllocated;
    private long events;
    private long settled;
    private long unasked;
    private long serial;

    private EpochBenchmark(int slices, int missed) {
        placement = Placement.even(IntStream.rangeClosed(1, slices).boxed().toList());
        this.missed = missed;
    }

    public static void main(String[] arguments) {
        int[] numbers = {34, 24, 2, 0};
        Arrays.setAll(numbers, i -> i < arguments.length ? Integer.parseInt(arguments[i]) : numbers[i]);
        new EpochBenchmark(numbers[2], numbers[3]).run(numbers[0], numbers[1]);
    }

    private void run(int requestsPerEpoch, int tenantCount) {
        var population = new Population(1, "shop", tenantCount, PEOPLE);
        population.tenants().forEach(tenant -> tenants.put(tenant.name(), new Tenant(new Keys(tenant.key()))));
        population.tenants().forEach(shop -> backfill(shop, requestsPerEpoch * EVENTS_PER_REQUEST / tenantCount));
        report();
        for (int driver = 0; driver < DRIVERS; driver++) {
            drivers.add(new FieldTraffic(population, FieldTraffic.Mix.PLAIN, 1, driver));
        }
        for (int round = 0; round < ROUNDS; round++) {
            Arrays.fill(nanos, 0);
            allocated = 0;
            settled = 0;
            unasked = 0;
            for (events = 0; events < EVENTS_PER_ROUND; ) {
                for (int request = 0; request < requestsPerEpoch; request++) {
                    receive(drivers.get(request % DRIVERS));
                }
                tenants.values().forEach(Tenant::draft);
                tenants.values().forEach(Tenant::run);
                tenants.values().forEach(Tenant::apply);
            }
            report();
        }
    }

    private void backfill(io.idgraph.testkit.traffic.Tenant shop, int eventsPerEpoch) {
        Tenant tenant = tenants.get(shop.name());
        for (int person = 0; person < shop.people(); person++) {
            for (int browser = 0; browser < KnownVisitors.BROWSERS_EACH; browser++) {
                tenant.add(Visitor.known(shop, person, browser), Visit.Step.LOGIN);
                events++;
            }
            if (tenant.arriving.count() >= eventsPerEpoch) {
                tenant.waiting.add(tenant.arriving.build());
                tenant.draft();
                tenant.run();
                tenant.apply();
            }
        }
    }

    private void receive(FieldTraffic traffic) {
        tenants.values()
                .forEach(tenant ->
                        tenant.arriving = new EventBatch.Builder().from(new Origin(1, 1_800_000_000_000L + serial)));
        for (int i = 0; i < EVENTS_PER_REQUEST; i++, events++) {
            FieldTraffic.Event event = traffic.nextEvent();
            tenants.get(event.tenant().name()).add(event.visit().visitor(), event.step());
        }
        tenants.values().forEach(tenant -> tenant.waiting.add(tenant.arriving.finish()));
    }

    private void report() {
        double total = 0;
        for (Stage stage : Stage.values()) {
            total += stage.replicas * (double) nanos[stage.ordinal()] / events;
            System.out.printf("%s %d, ", stage, nanos[stage.ordinal()] / events);
        }
        System.out.printf(
                "with three replicas %.0f ns and %d bytes an event; %d%% settled, %d%% without a question%n",
                total, allocated / events, 100 * settled / events, 100 * unasked / events);
    }

    private void startClock() {
        lastNanos = thread.getCurrentThreadCpuTime();
        lastAllocated = thread.getCurrentThreadAllocatedBytes();
    }

    private void charge(Stage stage) {
        long nanosBefore = lastNanos;
        long allocatedBefore = lastAllocated;
        startClock();
        nanos[stage.ordinal()] += lastNanos - nanosBefore;
        allocated += stage.replicas * (lastAllocated - allocatedBefore);
    }

    private final class Tenant {
        EventBatch.Builder arriving = new EventBatch.Builder();
        final List<EventBatch> waiting = new ArrayList<>();

        private final Home home;
        private final KnownRepeats known;
        private final Map<Integer, Slice> slices = new TreeMap<>();
        private ByteWriter entry = new ByteWriter();
        private Map<Integer, ByteReader> writeSets = Map.of();
        private final Deque<Map<Integer, ByteReader>> undelivered = new ArrayDeque<>();
        private final List<WriteSetIndex> since = new ArrayList<>();
        private Footprint footprint;

        Tenant(Keys keys) {
            home = new Home(keys, memory);
            known = new KnownRepeats(keys, memory);
            placement.shards().forEach(shard -> slices.put(shard, new Slice(keys, memory)));
            while (!home.lookupCoverage().isComplete()) {
                var fill = EpochPlanner.fillLookupTable(placement, home.lookupCoverage(), 64, PART_BYTES);
                entry = new ByteWriter().add(ask(fill)::writeTo);
                run();
            }
        }

        void add(Visitor visitor, Visit.Step step) {
            Identifier cookie = Identifier.of(visitor.cookie());
            serial++;
            arriving.add(
                    Op.LINK,
                    new UUID(serial, ~serial).toString(),
                    1_700_000_000_000L + serial,
                    step == Visit.Step.LOGIN ? List.of(cookie, Identifier.of(visitor.login())) : List.of(cookie));
        }

        void draft() {
            startClock();
            writeSets.values().forEach(known::forgetReshaped);
            ScreenedEvents screened = known.screen(waiting);
            EpochDraft asked = ask(new EpochPlanner(home.keys(), placement, screened.toAsk()))
                    .orElseThrow();
            if (missed == 0) {
                known.learn(asked.plan(), List.of());
            }
            EpochDraft draft = screened.complete(asked).orElseThrow();
            unasked += screened.known();
            footprint = draft.footprint();
            entry = new ByteWriter().add(draft.plan()::writeTo);
            charge(Stage.PLAN);
            settled += draft.plan().settledRepeats();
            waiting.clear();
        }

        void run() {
            startClock();
            EpochPlan plan = new EpochDraft(EpochPlan.read(entry.reader()), footprint).finish(home.keys(), since);
            charge(Stage.CATCH_UP);
            try (var run = new EpochRun(home, placement, memory, plan, PART_BYTES)) {
                while (!run.step(WORK_PER_TURN, (_, _, _) -> {})) {
                    // As a replica does, in turns.
                }
                writeSets = run.writeSets();
            }
            charge(Stage.RUN);
        }

        void apply() {
            startClock();
            undelivered.add(writeSets);
            if (missed > 0) {
                since.add(new WriteSetIndex(List.copyOf(writeSets.values()), List.of()));
                since.subList(0, Math.max(0, since.size() - missed)).clear();
                charge(Stage.CATCH_UP);
            }
            if (undelivered.size() <= missed) {
                return;
            }
            undelivered.remove().forEach((shard, mutations) -> {
                Mutations.checkWriteSet(mutations.fork());
                slices.get(shard).apply(mutations.fork());
                var _ = slices.get(shard).takeOverwrittenLookups(true);
            });
            charge(Stage.APPLY);
        }

        private <R> R ask(ScatterGather<R> planner) {
            for (var round = planner.nextRound(); !round.isEmpty(); round = planner.nextRound()) {
                charge(Stage.PLAN);
                round.replaceAll((shard, question) -> EpochResponder.answer(slices.get(shard), question));
                charge(Stage.ANSWER);
                round.forEach((shard, reply) -> planner.answer(shard, home.position(), reply));
            }
            return planner.result();
        }
    }
}

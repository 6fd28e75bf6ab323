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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Times the stages of spread tenants' epochs on one thread, with one replica of everything and no network. The argument is
 * the number of requests in an epoch. journal/spread-cost.md says how to run it.
 */
final class EpochBenchmark {
    private static final int TENANTS = 24;
    private static final int PEOPLE = 600_000;
    private static final int DRIVERS = 2;
    private static final int EVENTS_PER_REQUEST = 500;
    private static final int EVENTS_PER_ROUND = 1_500_000;
    private static final int ROUNDS = 6;
    private static final int PART_BYTES = 512 << 10;
    private static final int WORK_PER_TURN = 300;
    private static final Placement PLACEMENT = Placement.even(List.of(1, 2));

    private enum Stage {
        PLAN(1),
        ANSWER(1),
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
    private long allocated;
    private long lastNanos;
    private long lastAllocated;
    private long events;
    private long settled;
    private long unasked;
    private long serial;

    public static void main(String[] arguments) {
        new EpochBenchmark().run(arguments.length > 0 ? Integer.parseInt(arguments[0]) : 34);
    }

    private void run(int requestsPerEpoch) {
        var population = new Population(1, "shop", TENANTS, PEOPLE);
        population.tenants().forEach(tenant -> tenants.put(tenant.name(), new Tenant(new Keys(tenant.key()))));
        population.tenants().forEach(this::backfill);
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

    private void backfill(io.idgraph.testkit.traffic.Tenant shop) {
        Tenant tenant = tenants.get(shop.name());
        for (int person = 0; person < shop.people(); person++) {
            for (int browser = 0; browser < KnownVisitors.BROWSERS_EACH; browser++) {
                tenant.add(Visitor.known(shop, person, browser), Visit.Step.LOGIN);
            }
            if (tenant.arriving.count() >= EVENTS_PER_REQUEST) {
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

        Tenant(Keys keys) {
            home = new Home(keys, memory);
            known = new KnownRepeats(keys, memory);
            PLACEMENT.shards().forEach(shard -> slices.put(shard, new Slice(keys, memory)));
            while (!home.lookupCoverage().isComplete()) {
                var fill = EpochPlanner.fillLookupTable(PLACEMENT, home.lookupCoverage(), 64, PART_BYTES);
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
            EpochDraft asked = ask(new EpochPlanner(home.keys(), PLACEMENT, screened.toAsk()))
                    .orElseThrow();
            known.learn(asked.plan(), List.of());
            EpochDraft draft = screened.complete(asked).orElseThrow();
            unasked += screened.known();
            entry = new ByteWriter().add(draft.plan()::writeTo);
            charge(Stage.PLAN);
            settled += draft.plan().settledRepeats();
            waiting.clear();
        }

        void run() {
            startClock();
            try (var run = new EpochRun(home, PLACEMENT, memory, EpochPlan.read(entry.reader()), PART_BYTES)) {
                while (!run.step(WORK_PER_TURN, (_, _, _) -> {})) {
                    // As a replica does, in turns.
                }
                writeSets = run.writeSets();
            }
            charge(Stage.RUN);
        }

        void apply() {
            startClock();
            writeSets.forEach((shard, mutations) -> {
                Mutations.checkWriteSet(mutations.fork());
                slices.get(shard).apply(mutations);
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

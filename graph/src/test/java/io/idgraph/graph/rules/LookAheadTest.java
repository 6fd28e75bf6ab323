package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same events with a shared look-ahead and cache of repeats, and without. All the tenants have the same keys and
 * identifiers and one pool, so an entry that outlives its cell finds a profile that looks right.
 */
class LookAheadTest {
    private static final int TENANTS = 4;
    private static final int ROWS = 1_500;

    private final Memory memory = new Memory();
    private final LookAhead lookAhead = new LookAhead(memory.repeats());
    private final List<List<Identifier>> visits = new ArrayList<>();
    private SplittableRandom random;
    private int people;
    private long now = 1_767_225_600_000L;

    private record Tenant(LocalTenant cached, LocalTenant plain) {}

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCacheChangesNoOutcomeChangeOrRecord(int seed) {
        random = new SplittableRandom(seed);
        people = 2 << seed;
        List<Tenant> tenants =
                new ArrayList<>(Stream.generate(this::newTenant).limit(TENANTS).toList());
        for (int row = 0; row < ROWS; row++) {
            int chosen = random.nextInt(TENANTS);
            if (random.nextInt(50) == 0) {
                runRowDuringScanOf(tenants.get(chosen).cached, tenants);
            } else {
                runRow(tenants);
            }
            // The first lives to the end, which keeps the cache from being freed with the last table.
            if (chosen > 0 && random.nextInt(4 * seed) == 0) {
                compareAndClose(tenants.get(chosen));
                tenants.set(chosen, newTenant());
            }
        }
        assertThat(memory.repeats().hits()).isGreaterThan(ROWS);
        tenants.forEach(LookAheadTest::compareAndClose);
        assertThat(memory.usedBytes()).isZero();
    }

    /** The first tenant's blocks go back to the pool, and the second puts the same profiles in the same cells. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aLinkIsNoRepeatInAnotherTenantsProfile(int seed) {
        random = new SplittableRandom(seed);
        Tenant first = newTenant();
        Tenant second = newTenant();
        List<Event> links = IntStream.range(0, 40 * seed)
                .mapToObj(person -> LocalTenant.link(now, "login:user" + (100 + person), "cookie:k" + (100 + person)))
                .toList();
        for (int round = 0; round < 10; round++) {
            for (Tenant tenant : List.of(first, second)) {
                now += 10;
                run(tenant, again(Op.LINK, now, links));
                run(tenant.equals(first) ? second : first, again(Op.LINK, now, links));
                run(first, again(Op.ERASE, now, links));
                run(second, again(Op.ERASE, now, links));
            }
        }
        compareAndClose(first);
        compareAndClose(second);
    }

    private static EventBatch again(Op op, long ts, List<Event> links) {
        return EventBatch.of(links.stream()
                .map(link -> new Event(op, "e" + ts, ts, link.identifiers()))
                .toList());
    }

    private Tenant newTenant() {
        var tenant = new Tenant(new LocalTenant(new Keys(1), memory), new LocalTenant());
        tenant.cached.home.changePolicy(PolicyChange.NONE);
        tenant.plain.home.changePolicy(PolicyChange.NONE);
        return tenant;
    }

    private static void compareAndClose(Tenant tenant) {
        assertThat(tenant.cached.state()).isEqualTo(tenant.plain.state());
        tenant.cached.close();
    }

    private void runRowDuringScanOf(LocalTenant scanned, List<Tenant> tenants) {
        var before = SliceContent.of(scanned.slice);
        Scan scan = scanned.slice.scan();
        runRow(tenants);
        try (var copy = new Slice(scanned.keys, memory)) {
            LocalTenant.drain(scan, copy::apply);
            assertThat(SliceContent.of(copy)).isEqualTo(before);
        }
    }

    private void runRow(List<Tenant> tenants) {
        List<EventBatch> batches = tenants.stream().map(_ -> batch()).toList();
        for (int i = 0; i < TENANTS && lookAhead.hasRoom(); i++) {
            if (random.nextInt(10) > 0) {
                lookAhead.expect(tenants.get(i).cached.home, tenants.get(i).cached.slice, batches.get(i));
            }
        }
        lookAhead.fetch();
        for (int i = 0; i < TENANTS; i++) {
            if (random.nextInt(10) > 0) {
                run(tenants.get(i), batches.get(i));
            }
        }
        lookAhead.clear();
    }

    private void run(Tenant tenant, EventBatch batch) {
        List<Outcomes> outcomes = new ArrayList<>();
        var changes = new ByteWriter();
        for (int done = 0; done < batch.count(); ) {
            Decided piece = Rules.decideWith(
                    lookAhead, tenant.cached.home, tenant.cached.slice, batch, done, 1L << random.nextInt(12));
            outcomes.add(piece.outcomes());
            changes.raw(piece.changes());
            done += piece.eventCount();
            if (tenant.cached.home.isMidEvent()) {
                letAnotherTenantRun();
            }
        }
        Decided expected = tenant.plain.apply(batch);
        assertThat(bytesOf(Outcomes.concat(outcomes))).isEqualTo(bytesOf(expected.outcomes()));
        assertThat(changes.toBytes()).isEqualTo(expected.changes());
    }

    private void letAnotherTenantRun() {
        var other = new LocalTenant(new Keys(2), memory);
        Event link = LocalTenant.link(now, "login:other", "cookie:other");
        Rules.decideWith(lookAhead, other.home, other.slice, EventBatch.of(List.of(link, link, link)), 0, 100);
        other.close();
    }

    private static byte[] bytesOf(Outcomes outcomes) {
        return new ByteWriter()
                .add(outcomes.slice(0, outcomes.count())::writeTo)
                .toBytes();
    }

    private EventBatch batch() {
        int count = 1 + random.nextInt(random.nextInt(50) == 0 ? 3 * LookAhead.EVENTS_MAX : 8);
        return EventBatch.of(Stream.generate(this::event).limit(count).toList());
    }

    private Event event() {
        if (visits.isEmpty() || random.nextInt(20) == 0) {
            visits.add(newVisit());
        }
        List<Identifier> named = visits.get(visits.size() - 1 - random.nextInt(Math.min(visits.size(), 30)));
        now += 5_000;
        long ts = now - random.nextInt(1_000_000);
        String id = "e" + now;
        return switch (random.nextInt(200)) {
            case 0, 1, 2 -> new Event(named.size() > 1 ? Op.UNLINK : Op.LINK, id, ts, named);
            case 3 -> new Event(Op.BLOCK, id, ts, List.of(named.getLast()));
            case 4, 5, 6, 7 -> new Event(Op.UNBLOCK, id, ts, named);
            case 8 -> new Event(Op.EXPIRE, "cookie", ts, List.of(named.getFirst()));
            case 9 ->
                new Event(Op.ERASE, id, ts, List.of(named.getLast()), random.nextInt(4) == 0 ? Flags.SUPPRESS : 0);
            case 10 -> new Event(Op.ERASE, id, ts, List.of(named.getFirst()), Flags.ONLY_NAMED);
            case 11, 12 -> new Event(Op.UNSUPPRESS, id, ts, named);
            case 13, 14 -> new Event(Op.LINK, null, ts, named, Flags.CONFIRMED);
            case 15 -> new Event(Op.LINK, null, ts, named, Flags.UNSURE);
            default -> new Event(Op.LINK, null, ts, named);
        };
    }

    private List<Identifier> newVisit() {
        int person = random.nextInt(people);
        int browsersOwner = random.nextInt(20) == 0 ? random.nextInt(people) : person;
        List<String> named = new ArrayList<>(List.of("cookie:k" + browsersOwner + "x" + random.nextInt(100)));
        if (random.nextInt(5) > 0) {
            named.add("login:user" + person);
        }
        if (random.nextInt(4) == 0) {
            named.add("email:person" + person + "@shopmail.com");
        }
        return named.stream().map(LocalTenant::identifier).toList();
    }
}

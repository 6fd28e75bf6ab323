package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.query.WholeResolution;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Identifiers;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A turn ends after a bounded number of bytes, and what is admitted as taking no room takes none. */
class BoundedCostTest {
    private static final String KIOSK = "device:kiosk";

    private final LocalTenant tenant = new LocalTenant();

    @BeforeEach
    void allowGiants() {
        tenant.home.changePolicy(new PolicyChange(100_000, null, null, false, null, null).withWeakJoins(WeakJoins.ANY));
    }

    @Test
    void aTurnEndsSoonWhenEachUnlinkGivesAGiantANewId() {
        IntStream.range(0, 50).forEach(i -> tenant.apply(link(1, KIOSK, "crm:" + i)));
        addCookies(KIOSK, 5000);

        assertTurnsAreShort(IntStream.range(0, 50).mapToObj(i -> event(Op.UNLINK, "u", 2, KIOSK, "crm:" + i)));
    }

    @Test
    void andWhenEachLinkDoes() {
        IntStream.range(0, 50).forEach(i -> tenant.apply(link(1, "crm:" + (49 - i))));
        addCookies(KIOSK, 5000);

        assertTurnsAreShort(IntStream.range(0, 50).mapToObj(i -> link(2, KIOSK, "crm:" + i)));
    }

    /** Moving the rest of the list for each address takes seconds. */
    @Test
    void addressesFromALongListOfBlockedHashesCostAboutWhatTheHashesDo() {
        IntStream.range(0, 400_000)
                .forEach(i -> tenant.home.blocklist().block(address(i).canonical()));
        cpuNanosToLink(IntStream.range(10_000, 15_000).mapToObj(i -> address(i).canonical()));

        long withHashes =
                cpuNanosToLink(IntStream.range(0, 5000).mapToObj(i -> address(i).canonical()));
        long withAddresses = cpuNanosToLink(IntStream.range(5000, 10_000).mapToObj(BoundedCostTest::address));

        assertThat(withAddresses)
                .isLessThan(10 * withHashes + Duration.ofMillis(500).toNanos());
    }

    @Test
    void aBlockedHashIsListedByItsAddressOnceThatIsKnown() {
        String[] addresses = IntStream.range(0, 3)
                .mapToObj(i -> "email:" + i + "@example.com")
                .toArray(String[]::new);
        Stream.of(addresses).forEach(each -> tenant.apply(event(Op.BLOCK, "b", 1, Identifiers.hashed(each))));

        tenant.apply(link(2, addresses[0], addresses[1]), link(2, addresses[0], "cookie:c"));

        assertThat(List.of(tenant, tenant.restoredCopy()))
                .allSatisfy(each -> assertThat(
                                each.read(reads -> reads.blocked(null, 9)).blocked())
                        .map(Identifier::toString)
                        .containsExactly(addresses[0], addresses[1], Identifiers.hashed(addresses[2])));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2000})
    void readsLeaveNothingBehind(int size) {
        addCookies(KIOSK, size);
        LocalTenant restored = tenant.restoredCopy();
        long before = restored.slice.bytes() + restored.home.bytes();

        assertThat(restored.resolve(KIOSK).size()).isEqualTo(size + 1);
        List<Identifier> asked = List.of(Identifier.of(KIOSK), Identifier.of("cookie:none"), Identifier.of(KIOSK));
        assertThat(WholeResolution.resolve(restored.home, restored.slice, new ProfileIds(tenant.keys), asked))
                .isEqualTo(tenant.read(reads -> reads.resolve(asked, false)));

        assertThat(restored.slice.bytes() + restored.home.bytes()).isEqualTo(before);
    }

    @Test
    void norDoRepeatsOnceTheHeapHasNoneToSpare() {
        LocalTenant full = new LocalTenant(tenant.keys, new Memory(0));
        IntStream.range(0, 100).forEach(i -> full.apply(link(1, KIOSK, "cookie:" + i)));
        LocalTenant restored = full.restoredCopy();

        restored.apply(link(2, KIOSK, "cookie:7"));

        assertThat(restored.slice.heapBytes()).isZero();
        assertThat(restored.seen("cookie:7")).isEqualTo(2);
    }

    @Test
    void aLongBlocklistStaysOffTheHeapEvenInACheckpoint() {
        var memory = new Memory();
        LocalTenant own = new LocalTenant(tenant.keys, memory);
        IntStream.range(0, 10_000).forEach(i -> own.apply(LocalTenant.event(Op.BLOCK, "b", 1, KIOSK + i)));
        own.apply(LocalTenant.event(Op.ERASE, "e", 2, KIOSK + 7));
        long before = memory.usedBytes();

        try (Scan _ = own.home.scan()) {
            assertThat(memory.usedBytes() - before).isGreaterThan(100_000);
        }

        assertThat(memory.usedBytes()).isEqualTo(before);
        assertThat(own.home.bytes() - own.home.bytesOffHeap()).isLessThan(50_000);
        assertThat(own.restoredCopy().state()).isEqualTo(own.state());
    }

    private void assertTurnsAreShort(Stream<Event> events) {
        EventBatch batch = EventBatch.of(events.toList());
        long bytes = 0;
        for (int done = 0; done < batch.count(); ) {
            Decided turn = Rules.decide(tenant.home, tenant.slice, batch, done, 2000);
            assertThat(turn.changes().length).isLessThan(1 << 20);
            bytes += turn.changes().length;
            done += turn.eventCount();
        }
        assertThat(bytes).isGreaterThan(16 << 20);
    }

    private long cpuNanosToLink(Stream<Identifier> emails) {
        Event[] links =
                emails.map(email -> new Event(Op.LINK, null, 1, List.of(email))).toArray(Event[]::new);
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        tenant.apply(links);
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }

    private static Identifier address(int number) {
        return LocalTenant.identifier("email:" + number + "@example.com");
    }

    private void addCookies(String hub, int count) {
        tenant.apply(IntStream.range(0, count)
                .mapToObj(i -> link(1, hub, "cookie:" + "~".repeat(80) + i))
                .toArray(Event[]::new));
    }
}

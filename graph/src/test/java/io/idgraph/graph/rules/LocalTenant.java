package io.idgraph.graph.rules;

import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.ReadResponder;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.sweep.ConcealSearch;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A whole tenant in one slice. Its reads are routed as if it were spread over three shards. */
public final class LocalTenant {
    public static final Placement THREE_SHARDS = threeShards();

    public final Keys keys;
    public final Home home;
    public final Slice slice;

    private final Memory memory;

    public LocalTenant() {
        this(new Keys(1), new Memory());
    }

    public LocalTenant(Policy policy) {
        this(new Keys(1), new Memory(), policy);
    }

    public LocalTenant(Keys keys, Memory memory) {
        this(keys, memory, Policy.DEFAULT);
    }

    private LocalTenant(Keys keys, Memory memory, Policy policy) {
        this.keys = keys;
        this.memory = memory;
        home = new Home(keys, memory, policy);
        slice = new Slice(keys, memory);
    }

    public static Event link(long ts, String... identifiers) {
        return event(Op.LINK, null, ts, identifiers);
    }

    public static Event flagged(int flag, long ts, String... identifiers) {
        return new Event(Op.LINK, null, ts, link(ts, identifiers).identifiers(), flag);
    }

    /** As a link comes from a clock that is too fast for its time to count. */
    public static Event untimed(long ignoredTs, String... identifiers) {
        return new Event(Op.LINK, null, 0, link(0, identifiers).identifiers(), Flags.NONE, ignoredTs);
    }

    public static Event event(Op op, String id, long ts, String... identifiers) {
        return new Event(
                op, id, ts, Stream.of(identifiers).map(LocalTenant::identifier).toList());
    }

    /** As a new tenant packs it. */
    public static Identifier identifier(String text) {
        return text.startsWith("email:")
                ? Normaliser.of(Policy.DEFAULT.spelling()).parse(text)
                : Identifier.of(text);
    }

    public static PolicyChange maxProfileSize(int size) {
        return new PolicyChange(size, null, null, null, null, null);
    }

    public void allowIntroductions() {
        home.changePolicy(PolicyChange.NONE.withWeakJoins(WeakJoins.FIRST));
    }

    public Decided apply(Event... events) {
        return apply(EventBatch.of(List.of(events)));
    }

    public Decided apply(EventBatch batch) {
        return Rules.decide(home, slice, batch, 0, Long.MAX_VALUE);
    }

    public <R> R read(Function<ReadPlanner, ScatterGather<R>> read) {
        ScatterGather<R> gather = start(read);
        for (var round = gather.nextRound(); !round.isEmpty(); round = gather.nextRound()) {
            round.forEach((shard, question) -> answer(gather, shard, question));
        }
        return gather.result();
    }

    <R> ScatterGather<R> start(Function<ReadPlanner, ScatterGather<R>> read) {
        return read.apply(new ReadPlanner(keys, THREE_SHARDS, home.position()));
    }

    /** Returns the length of the reply. */
    public int answer(ScatterGather<?> gather, int shard, byte[] question) {
        byte[] reply =
                shard == Placement.HOME ? ReadResponder.answer(home, question) : ReadResponder.answer(slice, question);
        gather.answer(shard, home.position(), reply);
        return reply.length;
    }

    public ProfileView resolve(String identifier) {
        return read(reads -> reads.resolve(List.of(identifier(identifier)), true))
                .profiles()
                .getFirst();
    }

    public Status status(Event event) {
        return apply(event).outcomes().status(0);
    }

    public boolean together(String one, String other) {
        return resolve(one).id().equals(resolve(other).id());
    }

    public long seen(String text) {
        return seen(identifier(text));
    }

    /** No read shows a seen time yet, so this takes it from the record. */
    public long seen(Identifier identifier) {
        return fromRecord(identifier, Profile::seen);
    }

    public Partners partners(Identifier identifier) {
        return fromRecord(identifier, (profile, member) -> profile.holds().of(member));
    }

    private <T> T fromRecord(Identifier identifier, BiFunction<Profile, Integer, T> read) {
        ProfileReader reader = new ProfileReader();
        for (int i = 0, count = slice.candidates(keys.identifier(identifier.packed())); i < count; i++) {
            reader.fetch(home.giantsOr(slice, slice.candidate(i)), slice.candidate(i));
            Profile profile = reader.unpack(new Profile(keys));
            int member = profile.members().indexOf(identifier);
            if (member != IdentifierList.ABSENT) {
                return read.apply(profile, member);
            }
        }
        throw new AssertionError(identifier + " is unknown");
    }

    public List<ProfileView> export() {
        List<ProfileView> profiles = new ArrayList<>();
        drain(new ProfileExport(slice), page -> profiles.addAll(ProfileExport.decode(page)));
        drain(new ProfileExport(home), page -> profiles.addAll(ProfileExport.decode(page)));
        return profiles;
    }

    /** All held pairs, or all of one identifier's, read in pages. */
    public List<HeldPair> held(Identifier identifier, int pageSize) {
        List<HeldPair> held = new ArrayList<>();
        HeldPage page = new HeldPage(List.of(), "", null, false, 0);
        while (page.cursor() != null) {
            String cursor = page.cursor();
            page = read(reads -> reads.held(identifier, cursor, pageSize));
            page.held().forEach(hold -> held.add(hold.pair()));
        }
        return held;
    }

    /** Does what a leader does until nothing is left to repair, and returns the events it appended. */
    public List<Event> repair() {
        List<Event> appended = new ArrayList<>();
        RepairSearch search = new RepairSearch();
        while (home.needsRepair()) {
            Repairs step = read(search::nextStep);
            apply(step.events());
            home.repairsDone(step.progress());
            appended.addAll(step.events().events());
        }
        return appended;
    }

    /** Does one pass of the policy's expiry, and returns the number of steps. */
    public int sweep(long nowMillis) {
        SweepSearch search =
                new SweepSearch(home.policy(), SweepSearch.horizonsAt(home.policy(), nowMillis), Keys.END / 3);
        int steps = 0;
        for (; !search.isDone(); steps++) {
            EventBatch events = read(search::nextStep);
            if (events.count() > 0) {
                events.check();
                apply(events);
            }
        }
        return steps;
    }

    /** Does what a leader does after erasures. */
    public void conceal() {
        for (var search = new ConcealSearch(home.erasures()); !search.isDone(); ) {
            EventBatch events = read(reads -> search.nextStep(reads, home.erasures()));
            if (events.count() > 0) {
                events.check();
                apply(events);
            }
        }
    }

    /** Those of these identifiers that a checkpoint would have, packed or as an unkeyed hash. */
    public List<String> remainsOf(List<String> identifiers) {
        StringBuilder stored = new StringBuilder();
        for (Scan scan : List.of(home.scan(), slice.scan())) {
            drain(scan, chunk -> stored.append(new String(chunk, StandardCharsets.ISO_8859_1)));
        }
        return identifiers.stream()
                .filter(text -> Stream.of(identifier(text), identifier(text).canonical())
                        .anyMatch(each -> stored.indexOf(new String(each.packed(), StandardCharsets.ISO_8859_1)) >= 0))
                .toList();
    }

    /** Sends what {@code unblock --rejoin} sends after its unblock, in the same order. */
    public void retryWhatTheLastBlockHeld(String... identifiers) {
        String id = "rejoin-" + home.position();
        apply(Stream.of(identifiers)
                .map(identifier -> read(reads -> reads.held(identifier(identifier), null, ReadPlanner.PAGE_MAX)))
                .flatMap(page -> page.held().stream().filter(hold -> hold.isDueToBlock(page.lastBlock())))
                .distinct()
                .sorted(Comparator.comparing((Hold hold) -> !hold.wasLinked())
                        .thenComparingInt(hold -> weakness(hold.pair().a()))
                        .thenComparingInt(hold -> weakness(hold.pair().b()))
                        .thenComparing(Hold::ts))
                .map(hold -> new Event(
                        Op.RETRY,
                        id,
                        hold.ts(),
                        List.of(hold.pair().a(), hold.pair().b())))
                .toArray(Event[]::new));
    }

    /** What a replica would restore from a checkpoint taken now. */
    public LocalTenant restoredCopy() {
        LocalTenant copy = new LocalTenant(keys, memory);
        drain(home.scan(), copy.home::restore);
        drain(slice.scan(), copy.slice::apply);
        return copy;
    }

    /** All that is stored, in an order that does not depend on how it came about. */
    public List<String> state() {
        List<String> state = new ArrayList<>();
        try (Scan scan = home.scan()) {
            state.add(HexFormat.of().formatHex(scan.next()));
        }
        state.add(HexFormat.of()
                .formatHex(new ByteWriter()
                        .add(out -> home.blocklist()
                                .writeTo(out, 0, home.blocklist().size()))
                        .toBytes()));
        for (Slice records : List.of(home.giants(), slice)) {
            SliceContent.of(records).forEach((place, content) -> state.add(place + " " + content));
        }
        return state;
    }

    public void close() {
        home.close();
        slice.close();
    }

    public static List<byte[]> chunksBesideGiants(Home home) {
        List<byte[]> chunks = new ArrayList<>();
        home.forEachChunkBesideGiants(chunks::add);
        return chunks;
    }

    public static void drain(Scan scan, Consumer<byte[]> taker) {
        try (scan) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                taker.accept(chunk);
            }
        }
    }

    private static int weakness(Identifier end) {
        return end.countsAs() == Kind.LOGIN ? 0 : end.countsAs() == Kind.EMAIL ? 1 : 2;
    }

    private static Placement threeShards() {
        List<Integer> shards = List.of(1, 2, 3);
        Placement placement = Placement.single(1);
        while (placement.nextMove(shards) != null) {
            placement = placement.after(placement.nextMove(shards));
        }
        return placement;
    }
}

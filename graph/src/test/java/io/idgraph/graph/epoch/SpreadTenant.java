package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.ReadResponder;
import io.idgraph.graph.rules.CrowdedErasures;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tenant run by epochs in one thread. Every choice that must not matter is made at random. */
final class SpreadTenant {
    final Memory memory;
    final Transcript transcript = new Transcript();
    Home home;
    Placement placement = Placement.single(1);
    int readSetBytesMax = EpochPlanner.READ_SET_BYTES_MAX;
    boolean leavesHeldPairs;
    int settledRepeats;
    int repeatsUnsettled;
    int knownRepeats;
    int plansTooLarge;
    int runsRestored;
    int lastRounds;

    final KnownRepeats known;

    private final Keys keys;
    private final Random random;
    private final List<WriteSetIndex> written = new ArrayList<>();
    private final SortedMap<Integer, Slice> slices = new TreeMap<>();

    SpreadTenant(Keys keys, Random random) {
        this(keys, random, new Memory());
    }

    SpreadTenant(Keys keys, Random random, Memory memory) {
        this.memory = memory;
        this.keys = keys;
        this.random = random;
        home = new Home(keys, memory);
        known = new KnownRepeats(keys, memory);
    }

    /** Drafts all the epochs at once. Each gets its answers at random moments while those before it run. */
    void submitOverlapping(List<List<EventBatch>> epochs) {
        List<Asking<Optional<EpochDraft>>> drafts = new ArrayList<>();
        List<ScreenedEvents> screened = epochs.stream().map(known::screen).toList();
        screened.forEach(events -> drafts.add(ask(events)));
        written.clear();
        for (int i = 0; i < epochs.size(); i++) {
            drafts.subList(i, epochs.size())
                    .forEach(draft -> draft.answerSome(
                            random.nextInt(2 * placement.shards().size() + 1)));
            EpochDraft draft = complete(screened.get(i), drafts.get(i).finish().map(this::sent), written)
                    .orElse(null);
            EpochPlan plan = draft == null ? null : draft.finish(keys, written);
            if (plan != null) {
                repeatsUnsettled += draft.plan().settledRepeats() - plan.settledRepeats();
            }
            Map<Long, String> before = profilesByMember();
            runOrSplit(plan, epochs.get(i));
            if (plan != null) {
                profilesByMember().forEach((key, profile) -> {
                    if (!profile.equals(before.get(key))) {
                        assertThat(draft.footprint().mayAffect(key)).isTrue();
                    }
                });
            }
        }
    }

    void submit(List<EventBatch> batches) {
        ScreenedEvents screened = known.screen(batches);
        runOrSplit(
                complete(screened, ask(screened).finish(), List.of())
                        .map(EpochDraft::plan)
                        .orElse(null),
                batches);
    }

    private Asking<Optional<EpochDraft>> ask(ScreenedEvents events) {
        knownRepeats += events.known();
        return new Asking<>(new EpochPlanner(keys, placement, events.toAsk(), readSetBytesMax));
    }

    private Optional<EpochDraft> complete(
            ScreenedEvents events, Optional<EpochDraft> answers, List<WriteSetIndex> since) {
        answers.ifPresent(found -> known.learn(found.plan(), since));
        return answers.flatMap(events::complete);
    }

    /** Returns the events that it logged. */
    List<EventBatch> erase(EventBatch erasures, int pairsMax) {
        var planner = new ErasurePlanner(home, placement, List.of(erasures), pairsMax);
        EpochDraft draft = new Asking<>(planner).finish().orElse(null);
        if (draft != null) {
            run(draft.plan());
            return List.of(erasures);
        }
        List<EventBatch> logged = new ArrayList<>();
        if (erasures.count() == 1
                && leavesHeldPairs
                && !erasures.events().getFirst().is(Flags.LEAVES_HELD_PAIRS)) {
            return erase(CrowdedErasures.mark(erasures, 0), pairsMax);
        }
        if (erasures.count() == 1) {
            logged.add(planner.wayOut());
            submit(logged);
        }
        IntStream.range(0, erasures.count()).forEach(i -> logged.addAll(erase(erasures.slice(i, i + 1), pairsMax)));
        return logged;
    }

    EpochDraft draft(List<EventBatch> batches) {
        return new Asking<>(new EpochPlanner(keys, placement, batches)).finish().orElseThrow();
    }

    /** For a draft that has missed only the last epoch. */
    EpochPlan runAfterLastEpoch(EpochDraft draft) {
        EpochPlan plan = draft.finish(keys, List.of(written.getLast()));
        run(plan);
        return plan;
    }

    private EpochDraft sent(EpochDraft draft) {
        return EpochDraft.readFindings(
                new ByteWriter().add(draft::writeFindings).reader(),
                draft.plan().batches());
    }

    /** For each identifier key, the IDs and versions of the profiles that it leads to. */
    private Map<Long, String> profilesByMember() {
        Map<Long, String> found = new TreeMap<>();
        var reader = new ProfileReader();
        var spare = new Profile(keys);
        for (Slice slice : Stream.concat(slices.values().stream(), Stream.of(home.giants()))
                .toList()) {
            for (long from = 0; from < Keys.END; ) {
                from = slice.walk(Table.PROFILES, from, 1_000, key -> {
                    reader.peek(slice, key);
                    Profile profile = reader.unpack(spare);
                    IntStream.range(0, profile.members().slots())
                            .filter(member -> !profile.members().isHole(member))
                            .forEach(member -> found.merge(
                                    profile.members().hash(member),
                                    profile.id() + "@" + profile.version(),
                                    String::concat));
                });
            }
        }
        return found;
    }

    private void runOrSplit(@Nullable EpochPlan plan, List<EventBatch> batches) {
        if (plan != null) {
            settledRepeats += plan.settledRepeats();
            run(plan);
            return;
        }
        plansTooLarge++;
        for (EventBatch batch : batches) {
            submit(List.of(batch.slice(0, batch.count() / 2)));
            submit(List.of(batch.slice(batch.count() / 2, batch.count())));
        }
    }

    /** Returns the size of the plan, or 0 if there was nothing left to move. */
    int moveTowards(List<Integer> shards, int bytesMax) {
        RangeMove move = placement.nextMove(shards);
        if (move == null) {
            return 0;
        }
        EpochPlan plan = new Asking<>(EpochPlanner.move(move, bytesMax)).finish();
        run(plan);
        return plan.byteSize();
    }

    void spreadOver(List<Integer> shards) {
        while (placement.nextMove(shards) != null) {
            moveTowards(shards, 1 << 20);
        }
    }

    /** Returns the size of the plan, or 0 if the table was complete. */
    int fillLookupTable(int copiedSizeMax, int bytesMax) {
        if (home.lookupCoverage().isComplete()) {
            return 0;
        }
        EpochPlan plan = new Asking<>(
                        EpochPlanner.fillLookupTable(placement, home.lookupCoverage(), copiedSizeMax, bytesMax))
                .finish();
        run(plan);
        return plan.byteSize();
    }

    @Nullable
    LookupEntry lookupEntry(Identifier identifier) {
        LookupKey key = new LookupHasher(keys).keyOf(identifier);
        return LookupEntry.find(slice(placement.shardOfKey(key.key())), key);
    }

    Resolution resolve(List<Identifier> identifiers, boolean byLookupTable) {
        return answer(new ReadPlanner(keys, placement, home.position(), byLookupTable, home.mayRemove())
                .resolve(identifiers, false));
    }

    <R> R read(Function<ReadPlanner, ScatterGather<R>> read) {
        return answer(read.apply(new ReadPlanner(keys, placement, home.position())));
    }

    private <R> R answer(ScatterGather<R> read) {
        lastRounds = 0;
        for (var round = read.nextRound(); !round.isEmpty(); round = read.nextRound(), lastRounds++) {
            round.forEach((shard, question) -> read.answer(
                    shard,
                    home.position(),
                    shard == Placement.HOME
                            ? ReadResponder.answer(home, question)
                            : ReadResponder.answer(slice(shard), question)));
        }
        return read.result();
    }

    /** Replaces one slice by what its checkpoint restores. */
    void restartASlice() {
        int shard = placement.shards().get(random.nextInt(placement.shards().size()));
        Slice restored = new Slice(keys, memory);
        LocalTenant.drain(slice(shard).scan(), restored::apply);
        slices.put(shard, restored).close();
    }

    /** The records of all slices, each of which must be where the placement says. */
    Map<SliceContent.Place, String> content() {
        Map<SliceContent.Place, String> all = new TreeMap<>();
        slices.forEach((shard, slice) -> {
            var content = SliceContent.of(slice);
            assertThat(content.keySet()).allMatch(place -> placement.shardOfKey(place.key()) == shard);
            all.putAll(content);
        });
        return all;
    }

    void close() {
        known.clear();
        home.close();
        slices.values().forEach(Slice::close);
    }

    private void run(EpochPlan plan) {
        ByteWriter entry = new ByteWriter();
        plan.writeTo(entry);
        assertThat(entry.size()).isLessThanOrEqualTo(plan.byteSize());
        Map<Integer, String> ofAnotherReplica = writeSetsOfUnbrokenRun(entry);
        EpochRun run = new EpochRun(home, placement, memory, EpochPlan.read(entry.reader()), partBytes());
        int restartsLeft = 3;
        while (!run.step(1L << random.nextInt(12), (_, _, decided) -> transcript.add(decided))) {
            if (!home.isMidEvent() && random.nextInt(8) == 0 && restartsLeft-- > 0) {
                run = restartHome(run);
            }
        }
        assertThat(inHex(joinedWriteSets(run))).isEqualTo(ofAnotherReplica);
        joinedWriteSets(run).forEach((shard, mutations) -> slice(shard).apply(mutations));
        joinedWriteSets(run).values().forEach(known::forgetReshaped);
        written.add(new WriteSetIndex(
                List.copyOf(run.writeSets().values()),
                run.overflows().values().stream().map(Stash::share).toList()));
        placement = run.placement();
        run.close();
    }

    private Map<Integer, String> writeSetsOfUnbrokenRun(ByteWriter entry) {
        try (Home other = new Home(keys, memory)) {
            LocalTenant.drain(home.scan(), other::restore);
            try (EpochRun run =
                    new EpochRun(other, placement, memory, EpochPlan.read(entry.reader()), Integer.MAX_VALUE)) {
                run.step(Long.MAX_VALUE, (_, _, _) -> {});
                return inHex(run.writeSets());
            }
        }
    }

    /** In turn, the writes leave the heap at once, after a while, and never. */
    private int partBytes() {
        return List.of(1, 100, Integer.MAX_VALUE).get(Math.floorMod(home.position(), 3));
    }

    private static Map<Integer, ByteReader> joinedWriteSets(EpochRun run) {
        Map<Integer, ByteReader> joined = new TreeMap<>(run.writeSets());
        run.overflows().forEach((shard, overflow) -> {
            ByteWriter all = new ByteWriter();
            IntStream.range(0, overflow.count()).forEach(part -> all.raw(overflow.get(part)));
            joined.put(shard, all.reader());
        });
        return joined;
    }

    private static Map<Integer, String> inHex(Map<Integer, ByteReader> writeSets) {
        Map<Integer, String> hex = new TreeMap<>();
        writeSets.forEach((shard, in) ->
                hex.put(shard, HexFormat.of().formatHex(in.fork().raw(in.remaining()))));
        return hex;
    }

    private EpochRun restartHome(EpochRun run) {
        runsRestored++;
        ByteWriter saved = new ByteWriter();
        run.writeTo(saved);
        run.close();
        Home restored = new Home(keys, memory);
        LocalTenant.drain(home.scan(), restored::restore);
        home.close();
        home = restored;
        return EpochRun.read(new ByteReader(saved.toBytes()), home, memory, partBytes());
    }

    private Slice slice(int shard) {
        return slices.computeIfAbsent(shard, _ -> new Slice(keys, memory));
    }

    /** Answers a planner's questions one at a time, in any order. */
    private final class Asking<R> {
        private final ScatterGather<R> planner;
        private final List<Map.Entry<Integer, byte[]>> questions = new ArrayList<>();
        private int rounds;

        Asking(ScatterGather<R> planner) {
            this.planner = planner;
            beginRound();
        }

        void answerSome(int count) {
            for (int left = count; left > 0 && !questions.isEmpty(); left--) {
                var question = questions.removeLast();
                byte[] reply = EpochResponder.answer(slice(question.getKey()), question.getValue());
                planner.answer(question.getKey(), home.position(), reply);
                if (questions.isEmpty()) {
                    beginRound();
                }
            }
        }

        R finish() {
            answerSome(Integer.MAX_VALUE);
            lastRounds = rounds;
            return planner.result();
        }

        private void beginRound() {
            questions.addAll(planner.nextRound().entrySet());
            Collections.shuffle(questions, random);
            rounds += questions.isEmpty() ? 0 : 1;
        }
    }
}

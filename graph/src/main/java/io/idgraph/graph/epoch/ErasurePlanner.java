package io.idgraph.graph.epoch;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.query.HeldPartners;
import io.idgraph.graph.query.HeldWalk;
import io.idgraph.graph.query.OvertakenException;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.rules.CrowdedErasures;
import io.idgraph.graph.rules.ErasureTerms;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.PartnerPage;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what the rules read for erasures: the targets' profiles, their held pairs, and the profiles at the other ends.
 * No other epoch may run before this one, and none of its links is settled. The result is empty if they must be planned fewer at a time, or one after {@link #wayOut}.
 */
public final class ErasurePlanner implements ScatterGather<Optional<EpochDraft>> {
    /** A replay has no way out, and so takes as many as fit. */
    public static final int HELD_PAIRS_MAX = CrowdedErasures.HELD_PAIRS_MAX;

    private static final int PAGES_PER_ROUND = 256;
    private static final int PAIRS_PER_WALK = 2048;

    /** A part of the read set is loaded in one step. */
    private static final int PART_BYTES = 64 << 10;

    private final Home home;
    private final Keys keys;
    private final List<EventBatch> batches;
    private final int pairsMax;
    private final Rounds rounds;
    private final ScatterGather<Optional<EpochDraft>> reads;
    private final List<ByteWriter> readSet = new ArrayList<>(List.of(new ByteWriter()));
    private final Set<Pair> heldPairs = new TreeSet<>();
    private final Set<Long> holders = new HashSet<>();
    private final Map<Long, List<Long>> candidates = new TreeMap<>();
    private final Set<Long> handles = new HashSet<>();
    private final Map<Long, ByteReader> records = new HashMap<>();

    private final Set<Long> pairKeys = new HashSet<>();

    /** The erasures that are no duplicates. */
    private final List<Event> erasures = new ArrayList<>();

    /** The other events, by their identifiers' keys. */
    private final Map<Long, List<Event>> others = new HashMap<>();

    /** Whether a block or a part may turn a target's links into held pairs first. */
    private boolean mayHoldLinks;

    /** Whether any of the erasures drops its held pairs itself. */
    private boolean readsHeldPairs;

    private boolean mayUnblock;
    private long bytes;
    private boolean tooLarge;
    private boolean anyWasRefused;

    private record Named(Identifier identifier, boolean alone) {}

    private record Target(Profile profile, int member, boolean alone) {}

    public ErasurePlanner(Home home, Placement placement, List<EventBatch> batches, int pairsMax) {
        this.home = home;
        this.batches = List.copyOf(batches);
        this.pairsMax = pairsMax;
        keys = home.keys();
        rounds = new ReadPlanner(keys, placement, home.position()).rounds();
        reads = rounds.gather(this::draft);
        rounds.whenAnswered(this::fetchPartners);
        rounds.whenAnswered(this::probePartners);
        if (home.limits().hasAliasTypes() && home.edition().isAtLeast(Edition.SEVENTH)) {
            rounds.whenAnswered(this::searchAliases);
            rounds.whenAnswered(this::fetchPartners);
            rounds.whenAnswered(this::probePartners);
        }
        rounds.whenAnswered(this::fetchTargets);
        for (EventBatch batch : batches) {
            for (EventCursor event = batch.cursor(); event.next(); ) {
                probe(event);
            }
        }
    }

    /** The events to log ahead of a lone erasure that has too much to read, and has no other cure. */
    public EventBatch wayOut() {
        if (heldPairs.isEmpty()) {
            return Lifts.before(batches.getFirst(), rounds.position);
        }
        EventBatch.Builder events = new EventBatch.Builder();
        heldPairs.stream()
                .limit(Math.ceilDiv(Math.min(pairsMax, heldPairs.size()), 2))
                .forEach(pair ->
                        events.add(Op.DETACH, "auto-detach-" + rounds.position, 0, List.of(pair.a(), pair.b())));
        return events.build();
    }

    @Override
    public SortedMap<Integer, byte[]> nextRound() {
        SortedMap<Integer, byte[]> questions = reads.nextRound();
        questions.replaceAll((_, question) ->
                new ByteWriter().constant(PlannerOp.READ).raw(question).toBytes());
        return questions;
    }

    @Override
    public void answer(int shard, long slicePosition, byte[] reply) {
        reads.answer(shard, slicePosition, reply);
    }

    @Override
    public Optional<EpochDraft> result() {
        return reads.result();
    }

    private void probe(EventCursor cursor) {
        Event event = cursor.event();
        List<Identifier> identifiers = event.identifiers();
        for (int i = 0; i < identifiers.size(); i++) {
            copyIndex(identifiers.get(i));
            for (int other = 0; other < i; other++) {
                copyPair(Pair.of(identifiers.get(other), identifiers.get(i)));
            }
        }
        if (event.op().isRemembered()) {
            copy(Table.OPS, Rules.opHash(keys, cursor).key(), _ -> {});
        }
        mayUnblock |= event.op() == Op.UNBLOCK;
        if (event.op() != Op.ERASE) {
            identifiers.forEach(each ->
                    others.computeIfAbsent(keyOf(each), _ -> new ArrayList<>()).add(event));
            return;
        }
        readsHeldPairs |= !ErasureTerms.leavesHeldPairs(home, cursor);
        OpHash op = Rules.opHash(keys, cursor);
        askWhetherKnown(op, isDuplicate -> {
            if (!isDuplicate) {
                erasures.add(event);
            }
        });
        askWhetherKnown(ErasureTerms.hashOfRefused(op), wasRefused -> anyWasRefused |= wasRefused);
    }

    private void askWhetherKnown(OpHash op, Consumer<Boolean> taker) {
        rounds.askOwnerOf(op.key(), ReadOp.HAS_OP, (in, _) -> taker.accept(in.bool()))
                .i64(op.high())
                .i64(op.low());
    }

    private void fetchTargets() {
        Map<Long, List<Named>> seekers = seekersByHandle();
        seekers.keySet().forEach(this::copyProfile);
        rounds.whenAnswered(() -> searchTargets(seekers));
    }

    private void searchTargets(Map<Long, List<Named>> seekers) {
        List<Target> targets = new ArrayList<>();
        seekers.forEach((handle, named) -> {
            Profile record = profileAt(handle);
            if (record == null) {
                return;
            }
            if (mayHoldLinks && Slice.isGiant(handle)) {
                tooLarge = true;
            } else if (mayHoldLinks) {
                IntStream.range(0, record.size())
                        .forEach(member -> copyIndex(record.members().get(member)));
            }
            for (Named seeker : named) {
                int member = record.members().indexOf(seeker.identifier);
                if (member != IdentifierList.ABSENT) {
                    targets.add(new Target(record.holderOf(member), member, seeker.alone));
                }
            }
        });
        if (!readsHeldPairs) {
            targets.forEach(this::copyFirstPages);
        } else if (!isLoneRefusal(targets)) {
            findHolders(targets);
        }
    }

    /** A held partner that is an alias may be erased too, with its own held pairs. */
    private void searchAliases() {
        List<Identifier> aliases = heldPairs.stream()
                .flatMap(pair -> Stream.of(pair.a(), pair.b()))
                .filter(end -> !tooLarge && home.limits().isOfAliasType(end.packed(), 0))
                .filter(alias -> mayUnblock || !home.blocklist().isBlocked(alias))
                .distinct()
                .toList();
        List<Target> targets = new ArrayList<>();
        for (Identifier alias : aliases) {
            for (long handle : candidates.getOrDefault(keyOf(alias), List.of())) {
                Profile record = profileAt(handle);
                int member = record == null
                        ? IdentifierList.ABSENT
                        : record.members().indexOf(alias);
                if (record != null && member != IdentifierList.ABSENT) {
                    targets.add(new Target(record.holderOf(member), member, true));
                }
            }
        }
        findHolders(targets);
    }

    /** A giant, or one that has been copied. */
    private @Nullable Profile profileAt(long handle) {
        if (home.position() != rounds.position) { // Another leader's epoch is changing the giants.
            throw new OvertakenException();
        }
        if (Slice.isGiant(handle)) {
            ProfileReader giants = new ProfileReader();
            return giants.look(home.giants(), handle) ? giants.unpack(new Profile(keys)) : null;
        }
        ByteReader record = records.get(handle);
        return record == null ? null : Profile.read(keys, record.fork());
    }

    /** An erasure that the rules will refuse reads no held pairs, and none may be detached for it. */
    private boolean isLoneRefusal(List<Target> targets) {
        List<Profile> met = targets.stream().map(Target::profile).toList();
        return EventBatch.count(batches) == 1
                && erasures.stream()
                        .anyMatch(erasure -> ErasureTerms.refusalOf(home, erasure, met, anyWasRefused) != null);
    }

    /** The targets, and all that the other events could merge with them. */
    private Map<Long, List<Named>> seekersByHandle() {
        Map<Long, List<Long>> keysByHandle = new HashMap<>();
        candidates.forEach((key, found) -> found.forEach(handle ->
                keysByHandle.computeIfAbsent(handle, _ -> new ArrayList<>()).add(key)));
        Deque<Named> waiting = new ArrayDeque<>();
        erasures.forEach(event ->
                event.identifiers().forEach(each -> waiting.add(new Named(each, event.is(Flags.ONLY_NAMED)))));
        Map<Long, List<Named>> seekers = new TreeMap<>();
        for (Named next = waiting.poll(); next != null; next = waiting.poll()) {
            addOthersAt(keyOf(next.identifier), waiting);
            for (long handle : candidates.getOrDefault(keyOf(next.identifier), List.of())) {
                if (!seekers.containsKey(handle)) {
                    keysByHandle.getOrDefault(handle, List.of()).forEach(key -> addOthersAt(key, waiting));
                }
                seekers.computeIfAbsent(handle, _ -> new ArrayList<>()).add(next);
            }
        }
        return seekers;
    }

    private void addOthersAt(long key, Deque<Named> waiting) {
        for (Event event : Objects.requireNonNullElse(others.remove(key), List.<Event>of())) {
            mayHoldLinks |= event.op() == Op.BLOCK || event.op() == Op.PART || event.op() == Op.HOLD;
            event.identifiers().forEach(each -> waiting.add(new Named(each, false)));
        }
    }

    private void findHolders(List<Target> targets) {
        Set<Long> searched = new HashSet<>();
        for (Target target : targets) {
            Profile profile = target.profile;
            if (profile.heldEnds() > 0 && (target.alone || searched.add(profile.id()))) {
                IntStream members = target.alone
                        ? IntStream.concat(
                                IntStream.of(target.member),
                                profile.aliasesOf(target.member).intStream())
                        : IntStream.range(0, profile.members().slots()).filter(profile::has);
                members.filter(member ->
                                !tooLarge && profile.holds().of(member).held() > 0 && holders.add(profile.age(member)))
                        .forEach(member -> findPairs(HeldPartners.of(profile, member)));
            }
        }
    }

    private void copyFirstPages(Target target) {
        HeldPartners holder = HeldPartners.of(target.profile, target.member);
        long pages = holders.add(holder.age()) ? Math.min(holder.pages(), ErasureTerms.PAGES_LISTED_MAX) : 0;
        LongStream.rangeClosed(1, pages).forEach(page -> copyPage(holder, page));
    }

    private void copyPage(HeldPartners holder, long page) {
        copy(Table.HELD, new PartnerPage(keyOf(holder.member()), holder.age(), page).key(keys), _ -> {});
    }

    private void findPairs(HeldPartners holder) {
        readPages(holder, 0);
        if (holder.hasUnlisted()) {
            rounds.whenAnswered(() -> walkPairs(holder.member(), 0));
        }
    }

    private void readPages(HeldPartners holder, long first) {
        long end = Math.min(holder.pages() + 1, first + PAGES_PER_ROUND);
        for (long page = first; page < end && !tooLarge; page++) {
            if (page > 0) {
                copyPage(holder, page);
            }
            holder.ask(
                    rounds,
                    page,
                    partners -> partners.forEach(partner -> add(Pair.canonical(holder.member(), partner))));
        }
        if (end <= holder.pages() && !tooLarge) {
            rounds.whenAnswered(() -> readPages(holder, end));
        }
    }

    private void walkPairs(Identifier holder, long fromKey) {
        if (fromKey < Keys.END && !tooLarge) {
            HeldWalk walk = new HeldWalk(rounds, fromKey, PAIRS_PER_WALK, List.of(holder));
            rounds.whenAnswered(() -> {
                walk.held()
                        .forEach(
                                hold -> add(Pair.of(hold.pair().a(), hold.pair().b())));
                walkPairs(holder, walk.nextKey());
            });
        }
    }

    private void add(Pair held) {
        heldPairs.add(held);
        tooLarge |= heldPairs.size() > pairsMax;
    }

    private void probePartners() {
        for (Pair pair : tooLarge ? Set.<Pair>of() : heldPairs) {
            copyPair(pair);
            copyIndex(pair.a());
            copyIndex(pair.b());
        }
    }

    private void fetchPartners() {
        if (!tooLarge) {
            candidates.values().forEach(found -> found.forEach(this::copyProfile));
        }
    }

    private void copyPair(Pair pair) {
        if (pairKeys.add(pair.key(keys))) {
            copy(Table.PAIRS, pair.key(keys), _ -> {});
        }
    }

    private void copyIndex(Identifier identifier) {
        long key = keyOf(identifier);
        List<Long> found = new ArrayList<>(1);
        if (candidates.putIfAbsent(key, found) == null) {
            copy(Table.INDEX, key, entries -> {
                for (var entry = new MutationCursor(entries); entry.next(); ) {
                    found.add(entry.handle());
                }
            });
        }
    }

    private void copyProfile(long handle) {
        if (!Slice.isGiant(handle) && handles.add(handle)) {
            copy(
                    Table.PROFILES,
                    keys.profile(handle),
                    put -> records.put(
                            handle,
                            MutationCursor.at(put.array(), put.position()).record()));
        }
    }

    /** Adds a record to the read set, and hands over its mutation if there is one. */
    private void copy(Table table, long key, Consumer<ByteReader> taker) {
        ByteWriter question = rounds.askOwnerOf(key, ReadOp.COPY_RECORD, (in, _) -> {
            ByteReader record = in.optional(ByteReader::nested);
            bytes += record == null ? 0 : record.remaining();
            tooLarge |= record == null || bytes > EpochPlanner.ONE_EVENT_BYTES_MAX;
            if (!tooLarge && record != null && record.hasMore()) {
                if (readSet.getLast().size() > PART_BYTES) {
                    readSet.add(new ByteWriter());
                }
                readSet.getLast().raw(record.array(), record.position(), record.remaining());
                taker.accept(record);
            }
        });
        Mutations.writeKey(question.constant(table), key);
        question.varint(EpochPlanner.READ_SET_BYTES_MAX);
    }

    private Optional<EpochDraft> draft() {
        if (tooLarge) {
            return Optional.empty();
        }
        EpochPlan plan = EpochPlan.ofEvents(
                batches,
                new BitSet(),
                new ByteReader(new byte[0]),
                readSet.stream().map(ByteWriter::reader).toList());
        return Optional.of(new EpochDraft(plan, Footprint.of(keys, plan)));
    }

    private long keyOf(Identifier identifier) {
        return keys.identifier(identifier.packed());
    }
}

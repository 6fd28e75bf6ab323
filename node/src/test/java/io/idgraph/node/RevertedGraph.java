package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;

import io.idgraph.client.LogEntry.Before;
import io.idgraph.client.LogRange;
import io.idgraph.client.Result;
import io.idgraph.client.Reversal;
import io.idgraph.client.Revert;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.ReadResponder;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Effects.Kind;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.Was;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A tenant's rules without a cluster, so that a test can put anything between two events of a revert. */
final class RevertedGraph implements Reversal.Graph, AutoCloseable {
    static final int GOOD = 7;
    static final int BAD = 8;

    long keptFrom = 1;
    boolean freesClaims;
    int eventsPerRequest = 10_000;
    Runnable betweenEventsOfRevert = this::repair;
    Runnable betweenRequestsOfRevert = () -> {};

    private final Keys keys = new Keys(1);
    private final Memory memory = new Memory();
    private final Slice slice = new Slice(keys, memory);
    private final Home home;
    private final List<io.idgraph.client.LogEntry> log = new ArrayList<>();
    private final List<io.idgraph.client.LogEntry> sent = new ArrayList<>();
    private long now = 1_767_225_600_000L;

    /** With introductions, which give a revert the most to undo. */
    RevertedGraph(Edition edition) {
        this(edition, WeakJoins.FIRST);
    }

    RevertedGraph(Edition edition, WeakJoins joins) {
        home = new Home(keys, memory, PolicyChange.NONE.withWeakJoins(joins).applyTo(Policy.defaultOf(edition)));
    }

    void useAliasType(String type) {
        home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of(type)));
    }

    void upgrade() {
        home.changePolicy(PolicyChange.upgrade(now));
    }

    static io.idgraph.client.LogEntry asClientSees(LogEntry.OfEvent entry) {
        Origin origin = entry.origin();
        Event event = entry.event();
        List<String> ends =
                event.identifiers().stream().map(Identifier::toString).toList();
        Function<Effects.Note, List<String>> pairOf = note -> List.of(ends.get(note.first()), ends.get(note.second()));
        Function<Predicate<Kind>, List<List<String>>> pairs = isListed -> entry.notes().stream()
                .filter(note -> isListed.test(note.kind()))
                .map(pairOf)
                .toList();
        return new io.idgraph.client.LogEntry(
                entry.position(),
                event.op().text(),
                event.id(),
                event.ts(),
                ends,
                origin == null ? null : origin.receivedAt(),
                origin == null ? null : origin.keyId(),
                pairs.apply(Kind::links),
                pairs.apply(Kind.HELD::equals),
                pairs.apply(Kind::wasHeld),
                pairs.apply(Kind.LINKED_AFTER_CUT::equals),
                pairs.apply(Kind.WITHIN::equals),
                pairs.apply(Kind.INTRODUCES::equals),
                entry.notes().stream()
                        .filter(note -> note.kind() == Kind.BEFORE)
                        .map(note -> new Before(pairOf.apply(note), note.until(), Was.wordsOf(note.was())))
                        .toList());
    }

    /** Like the next two, it has repair follow, and gives the event's position. */
    long link(int key, String... named) {
        return saveAndRepair(key, new Event(Op.LINK, null, ++now, identifiers(named)));
    }

    void letADayPass() {
        now += Duration.ofDays(1).toMillis();
    }

    long confirm(int key, String... named) {
        return saveAndRepair(key, new Event(Op.LINK, null, ++now, identifiers(named), Flags.CONFIRMED));
    }

    long decide(int key, Op op, String... named) {
        return saveAndRepair(key, new Event(op, "ticket-" + position(), ++now, identifiers(named)));
    }

    void eraseAlone(String named) {
        saveAndRepair(GOOD, new Event(Op.ERASE, "request-" + position(), ++now, identifiers(named), Flags.ONLY_NAMED));
    }

    void expire(String named) {
        saveAndRepair(GOOD, new Event(Op.EXPIRE, named.substring(0, named.indexOf(':')), ++now, identifiers(named)));
    }

    Revert plan(LogRange range) {
        Revert plan = Revert.plan(range, this, keptFrom, position(), true);
        return freesClaims ? plan.freeingClaims() : plan;
    }

    /** No cluster serves by the fourth edition, though a log may begin with its entries. */
    Reversal revert(LogRange range) {
        if (home.edition() == Edition.FOURTH) {
            upgrade();
        }
        Reversal done = Reversal.carryOut(plan(range), this);
        repair();
        return done;
    }

    /** As release 0.5.0 did. */
    void sendOnlyTheUnlinks(LogRange range) {
        send(plan(range).unlinks());
        repair();
    }

    void repair() {
        for (var search = new RepairSearch(); home.needsRepair(); ) {
            Repairs step = read(search::nextStep);
            apply(step.events());
            home.repairsDone(step.progress());
        }
    }

    boolean together(String one, String other) {
        List<Optional<String>> ids = profileIds(List.of(one, other));
        return ids.getFirst().isPresent() && ids.getFirst().equals(ids.getLast());
    }

    Set<Set<String>> linksOf(List<String> members) {
        Set<Set<String>> pairs = new HashSet<>();
        members.forEach(member -> links(member).pairs().forEach(pair -> pairs.add(Set.copyOf(pair))));
        return pairs;
    }

    List<List<String>> held() {
        return heldIf(_ -> true);
    }

    private List<List<String>> heldIf(Predicate<Hold> isListed) {
        return read(reads -> reads.held(null, null, ReadPlanner.PAGE_MAX)).held().stream()
                .filter(isListed)
                .map(hold -> List.of(hold.pair().a().toString(), hold.pair().b().toString()))
                .toList();
    }

    @Override
    public List<io.idgraph.client.LogEntry> page(long after, int limit) {
        return log.stream()
                .filter(entry -> entry.position() > after)
                .limit(limit)
                .toList();
    }

    /** Only what the test itself has sent. */
    @Override
    public List<io.idgraph.client.LogEntry> wholeLog(long after, int limit) {
        return sent.stream()
                .filter(entry -> entry.position() > after)
                .limit(limit)
                .toList();
    }

    @Override
    public long position() {
        return home.position();
    }

    @Override
    public List<Result> send(List<io.idgraph.client.Event> events) {
        List<Result> results = new ArrayList<>();
        for (var event : events) {
            results.add(sendOne(event));
            if (results.size() % eventsPerRequest == 0 || results.size() == events.size()) {
                betweenRequestsOfRevert.run();
            }
        }
        return results;
    }

    @Override
    public Optional<List<Result>> sendWhole(List<io.idgraph.client.Event> events) {
        return events.size() > eventsPerRequest ? Optional.empty() : Optional.of(send(events));
    }

    @Override
    public List<Optional<String>> profileIds(List<String> named) {
        List<Identifier> asked =
                named.stream().map(each -> identifiers(each).getFirst()).toList();
        return read(reads -> reads.resolve(asked, false)).profiles().stream()
                .map(profile -> Optional.ofNullable(profile).map(ProfileView::id))
                .toList();
    }

    @Override
    public Reversal.Links links(String member) {
        var listed = read(reads -> reads.links(identifiers(member).getFirst()));
        return new Reversal.Links(
                listed.links().stream()
                        .map(link -> List.of(link.a().toString(), link.b().toString()))
                        .toList(),
                listed.truncated());
    }

    @Override
    public Stream<List<List<String>>> claims() {
        return Stream.of(heldIf(hold -> !hold.wasLinked()));
    }

    @Override
    public void close() {
        home.close();
        slice.close();
    }

    private Result sendOne(io.idgraph.client.Event given) {
        Op op = Op.valueOf(given.op().toUpperCase(Locale.ROOT));
        long ts = Objects.requireNonNullElse(given.ts(), ++now);
        var event =
                new Event(op, given.id(), ts, identifiers(given.identifiers().toArray(String[]::new)));
        Decided decided = apply(EventBatch.of(List.of(event), new Origin(Origin.CLUSTER_ADMIN, now)));
        var status = Result.Status.valueOf(decided.outcomes().status(0).name());
        var result = new Result(status, position(), null, null, List.of(), List.of(), false);
        betweenEventsOfRevert.run();
        return result;
    }

    private long saveAndRepair(int key, Event event) {
        apply(EventBatch.of(List.of(event), new Origin(key, now)));
        long position = position();
        sent.add(asClientSees(new LogEntry.OfEvent(position, event, new Origin(key, now), List.of())));
        repair();
        return position;
    }

    private Decided apply(EventBatch batch) {
        Decided decided = Rules.decide(home, slice, batch, 0, Long.MAX_VALUE);
        for (var rows = new ByteReader(decided.effects()); rows.hasMore(); ) {
            log.add(asClientSees((LogEntry.OfEvent) LogEntry.of(Effects.Row.read(rows))));
        }
        return decided;
    }

    private <R> R read(Function<ReadPlanner, ScatterGather<R>> read) {
        ScatterGather<R> gather = read.apply(new ReadPlanner(keys, Placement.single(1), position()));
        for (var round = gather.nextRound(); !round.isEmpty(); round = gather.nextRound()) {
            round.forEach((shard, asked) -> gather.answer(
                    shard,
                    position(),
                    shard == Placement.HOME ? ReadResponder.answer(home, asked) : ReadResponder.answer(slice, asked)));
        }
        return gather.result();
    }
}

package io.idgraph.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries out a {@link Revert}, and says what came of it. Repair and other senders go on meanwhile, so it afterwards has
 * the {@link Welds} and {@link OvertakenClaims} judged anew. Each step follows from the log and the graph, so a second run finishes an interrupted one.
 * A run that finishes logs a {@link RevertEnd}.
 */
public final class Reversal {
    /** A request of this many stays within its limits, however long the identifiers are. */
    private static final int PER_REQUEST = 1_000;

    /** Another round is needed only for what was linked during the one before. */
    private static final int ROUNDS_MAX = 10;

    private static final Set<String> PERSONAL_TYPES = Set.of("login", "email", "phone");

    /** The calls that it makes to a tenant. */
    public interface Graph extends Revert.EffectiveLog {
        long position();

        /** As {@link Tenant#log}. */
        List<LogEntry> wholeLog(long after, int limit);

        /** In as few requests as it can. */
        List<Result> send(List<Event> events);

        /** In one request. It is empty if that was refused as too large. */
        default Optional<List<Result>> sendWhole(List<Event> events) {
            return Optional.of(send(events));
        }

        List<Optional<String>> profileIds(List<String> identifiers);

        /** Of the identifier's profile. There are none if it is unknown. */
        Links links(String identifier);

        /** The tenant's held pairs, a page at a time, without those that were linked until a block cut them. */
        Stream<List<List<String>>> claims();
    }

    public record Links(List<List<String>> pairs, boolean truncated) {}

    private final Revert plan;
    private final Graph graph;
    private final List<Result> results;
    private final Set<List<String>> rejudged = new LinkedHashSet<>();
    private final Set<List<String>> doubts;
    private final boolean sendersArePaused;
    private final int keptClaims;
    private final FreedClaims freed;
    private final Set<String> needingPause = new LinkedHashSet<>();
    private boolean isComplete;
    private int restored;
    private long stillConnected;

    private Reversal(Revert plan, Graph graph, boolean sendersArePaused) {
        this.plan = plan;
        this.sendersArePaused = sendersArePaused;
        this.graph = graph;
        doubts = new LinkedHashSet<>(plan.doubts());
        isComplete = inRequests(plan.withdrawals(), graph::send).stream().allMatch(Result::isSaved);
        plan.catchUp(new RangeReader(graph, plan.firstPosition(), graph.position()));
        freed = FreedClaims.find(plan, graph);
        List<Event> claims = freed.doubts(graph);
        keptClaims = claims.size();
        isComplete &= inRequests(claims, graph::send).stream().allMatch(Result::isSaved);
        results = inRequests(plan.unlinks(), graph::send);
    }

    /** {@link Tenant#carryOut} for a graph from elsewhere. */
    public static Reversal carryOut(Revert plan, Graph graph) {
        return new Reversal(plan, graph, false).finish();
    }

    /** The same for {@link Tenant#carryOutWithSendersPaused}. */
    public static Reversal carryOutWithSendersPaused(Revert plan, Graph graph) {
        return new Reversal(plan, graph, true).finish();
    }

    private Reversal finish() {
        plan.restorations().forEach(this::restore);
        if (!plan.wrongPairs().isEmpty()) {
            openWelds();
            cut(OvertakenClaims.find(plan, graph));
            inRequests(freed.retries(graph), this::send);
            if (isComplete() && results.stream().allMatch(Result::isSaved)) {
                send(List.of(plan.end(graph.position())));
            }
        }
        return this;
    }

    /** One for each of the plan's unlinks, which by now include the pairs that have linked on the range's word since. */
    public List<Result> results() {
        return results;
    }

    /** How many pairs had linked only because of a wrong pair, and were tried again without it. */
    public int rejudgedPairs() {
        return rejudged.size();
    }

    /** How many pairs were held beside the retracted ones, and link only if confirmed. See {@link Revert#freeingClaims}. */
    public int keptClaims() {
        return keptClaims;
    }

    /** See {@link Revert#restorations}. */
    public int restoredPairs() {
        return restored;
    }

    /** How many of the linked pairs that it retracted have their ends in one profile through other links. */
    public long stillConnected() {
        return stillConnected;
    }

    /** The pairs that may not be as they were before the range, which somebody should look at. */
    public Set<List<String>> doubts() {
        return Collections.unmodifiableSet(doubts);
    }

    /**
     * A member of each profile that may still be wrongly merged, because its pairs cannot be judged anew in one request. A link
     * between two requests could take one of its identifiers. Pause the tenant's senders, and then plan again and call
     * {@link Tenant#carryOutWithSendersPaused}.
     */
    public Set<String> needingPause() {
        return Collections.unmodifiableSet(needingPause);
    }

    /**
     * False if an event after the unlinks was refused, new welds kept coming, or any profile is {@link #needingPause}. It
     * should then be run again.
     */
    public boolean isComplete() {
        return isComplete && needingPause.isEmpty();
    }

    /** Of those identifiers that are known. */
    static Map<String, String> profileIdsOf(Stream<? extends Collection<String>> identifiers, Graph graph) {
        List<String> asked =
                identifiers.<String>flatMap(Collection::stream).distinct().toList();
        List<Optional<String>> ids = inRequests(asked, graph::profileIds);
        Map<String, String> known = new LinkedHashMap<>();
        for (int i = 0; i < asked.size(); i++) {
            String identifier = asked.get(i);
            ids.get(i).ifPresent(id -> known.put(identifier, id));
        }
        return known;
    }

    /** An event must not put an erased identifier in the log again. */
    static List<Event> withKnownEnds(List<Event> events, Graph graph) {
        Set<String> known =
                profileIdsOf(events.stream().map(Event::identifiers), graph).keySet();
        return events.stream()
                .filter(event -> known.containsAll(event.identifiers()))
                .toList();
    }

    private static <T, R> List<R> inRequests(List<T> all, Function<List<T>, List<R>> call) {
        List<R> answers = new ArrayList<>(all.size());
        for (int from = 0; from < all.size(); from += PER_REQUEST) {
            answers.addAll(call.apply(all.subList(from, Math.min(all.size(), from + PER_REQUEST))));
        }
        return answers;
    }

    /** A release overrides the rules, so none is sent if the two ends may be different people's by now. */
    private void restore(Event release) {
        List<String> ends = release.identifiers();
        boolean areApart = Set.copyOf(graph.profileIds(ends)).size() > 1;
        if (areApart && !Collections.disjoint(personalTypesBeside(ends.get(0)), personalTypesBeside(ends.get(1)))) {
            doubts.add(ends);
        } else if (send(List.of(release)).get(0).status() == Result.Status.APPLIED) {
            restored++;
        }
    }

    private Set<String> personalTypesBeside(String identifier) {
        Links links = graph.links(identifier);
        List<String> members = new ArrayList<>(List.of(identifier));
        links.pairs().forEach(members::addAll);
        return PERSONAL_TYPES.stream()
                .filter(type -> links.truncated() || PairNames.haveType(members, type))
                .collect(Collectors.toSet());
    }

    private void openWelds() {
        for (int round = 0; round < ROUNDS_MAX; round++) {
            Welds welds = Welds.find(plan, graph);
            stillConnected = welds.stillConnected();
            needingPause.clear();
            boolean hasCut = round == 0 && cut(welds.cutByBlocks());
            hasCut = hasCut || cut(welds.found());
            boolean hasRetried =
                    send(welds.missingRetries()).stream().anyMatch(result -> result.status() == Result.Status.APPLIED);
            if (!hasCut && !hasRetried) {
                return;
            }
        }
        isComplete = false;
    }

    /** Returns whether it took any apart. A profile's holds and retries share a request, so that no link comes between. */
    private boolean cut(List<Welds.Retrial> retrials) {
        if (retrials.isEmpty()) {
            return false;
        }
        String id = Revert.ID_OF_WELD + graph.position();
        boolean hasCut = false;
        List<Welds.Retrial> request = new ArrayList<>();
        int count = 0;
        for (Welds.Retrial retrial : retrials) {
            int more = eventsOf(retrial, id).size();
            if (count + more > PER_REQUEST && !request.isEmpty()) {
                hasCut |= cutTogether(request, id);
                request.clear();
                count = 0;
            }
            request.add(retrial);
            count += more;
        }
        return cutTogether(request, id) || hasCut;
    }

    /** A request that is too large, here or for a proxy, is halved only between profiles. */
    private boolean cutTogether(List<Welds.Retrial> retrials, String id) {
        List<Event> events =
                retrials.stream().flatMap(each -> eventsOf(each, id).stream()).toList();
        Optional<List<Result>> answers = sendersArePaused ? Optional.of(graph.send(events)) : sendWhole(events);
        if (answers.isPresent()) {
            isComplete &= answers.get().stream().allMatch(Result::isSaved);
            retrials.forEach(each -> each.welds().forEach(weld -> rejudged.add(weld.pair())));
            return true;
        }
        if (retrials.size() == 1) {
            needingPause.add(retrials.get(0).member());
            return false;
        }
        int half = retrials.size() / 2;
        boolean hasCut = cutTogether(retrials.subList(0, half), id);
        return cutTogether(retrials.subList(half, retrials.size()), id) || hasCut;
    }

    private Optional<List<Result>> sendWhole(List<Event> events) {
        long bytes =
                events.stream().mapToLong(event -> Json.write(event).length).sum();
        return BatchSender.fitOneRequest(events.size(), bytes) ? graph.sendWhole(events) : Optional.empty();
    }

    private List<Result> send(List<Event> events) {
        List<Result> answers = events.isEmpty() ? List.of() : graph.send(events);
        isComplete &= answers.stream().allMatch(Result::isSaved);
        return answers;
    }

    private static List<Event> eventsOf(Welds.Retrial retrial, String id) {
        List<Event> events = new ArrayList<>();
        retrial.welds().stream()
                .filter(weld -> weld.was().equals(OvertakenClaims.ANOTHERS))
                .forEach(weld -> events.add(FreedClaims.doubt(id, weld.pair())));
        retrial.welds()
                .forEach(weld -> events.add(new Event("hold", Revert.idWith(id, weld.was()), null, weld.pair())));
        retrial.tries().forEach(pair -> events.add(new Event("retry", id, null, pair)));
        return events;
    }
}

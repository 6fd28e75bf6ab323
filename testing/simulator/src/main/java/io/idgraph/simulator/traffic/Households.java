package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.history.Checker;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.history.Write;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The events of a {@link Register}'s tenant that merge, hold and split, and the check that it equals the model after
 * them. A restored tenant may have no log to read. So each event is followed by a person of its own, whose presence and
 * version say whether it is left, and where.
 */
public final class Households {
    private static final int WIDTH = 24;
    private static final long FIRST_TS = 1_000_000_000_000L;
    private static final Span ALWAYS = new Span(0, 0, 1);

    private final Observer observer;
    private final Register register;
    private final TinyWorld events;
    private final Map<String, Event> eventsByMarker = new LinkedHashMap<>();
    private final Map<String, Outcome> told = new HashMap<>();

    public Households(World world, Observer observer, Register register) {
        this.observer = observer;
        this.register = register;
        events = new TinyWorld(world.random().nextLong(), 0, WIDTH);
    }

    public static PolicyChange policy(int partitions) {
        return Translation.change(TinyWorld.POLICY, partitions);
    }

    /** Each future here says whether the call was answered. */
    public CompletableFuture<Boolean> add(SimulatedNode via) {
        Event drawn = events.next();
        // Not the gateway's time, which the model does not know.
        Event event = drawn.ts() == Event.NO_TS
                ? new Event(drawn.op(), drawn.id(), FIRST_TS + eventsByMarker.size(), drawn.identifiers())
                : drawn;
        String marker = register.newPerson();
        eventsByMarker.put(marker, event);
        return register.save(
                via,
                List.of(event),
                marker,
                outcomes -> told.put(
                        marker, Translation.results(outcomes).getFirst().outcome()));
    }

    /** No event may be added meanwhile. */
    public CompletableFuture<Boolean> compareWithModel(SimulatedNode via) {
        SortedMap<Long, String> left = new TreeMap<>();
        List<Read.Answer> answers = new ArrayList<>();
        var opened = new CompletableFuture<IdentityService.Export>();
        return findMarkers(via, left)
                .thenCompose(isAnswered -> isAnswered
                        ? register.call(
                                via,
                                (service, entry) -> service.read(entry, Translation.ALL_HELD, IdentityService.LATEST),
                                page -> answers.add(Translation.held(page)))
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isAnswered -> isAnswered
                        ? register.call(via, IdentityService::export, opened::complete)
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isAnswered -> isAnswered
                        ? pull(
                                via,
                                opened.join(),
                                new ArrayList<>(),
                                profiles -> answers.add(new Read.Export(profiles)))
                        : CompletableFuture.completedFuture(false))
                .thenCompose(isAnswered ->
                        isAnswered ? judgeIfAtRest(via, answers, left) : CompletableFuture.completedFuture(false));
    }

    /** A write that got no answer may still land between the reads, which must then be repeated. */
    private CompletableFuture<Boolean> judgeIfAtRest(
            SimulatedNode via, List<Read.Answer> answers, SortedMap<Long, String> left) {
        SortedMap<Long, String> now = new TreeMap<>();
        return findMarkers(via, now).thenApply(isAnswered -> {
            boolean isAtRest = isAnswered
                    && now.values().stream().allMatch(marker -> left.containsValue(marker) || told.containsKey(marker));
            if (isAtRest) {
                judge(answers, left);
            }
            return isAtRest;
        });
    }

    private CompletableFuture<Boolean> findMarkers(SimulatedNode via, SortedMap<Long, String> byPosition) {
        return register.find(
                via,
                List.copyOf(eventsByMarker.keySet()),
                found -> found.forEach((marker, profile) -> byPosition.put(profile.version() - 1, marker)));
    }

    private CompletableFuture<Boolean> pull(
            SimulatedNode via,
            IdentityService.Export export,
            List<ProfileView> profiles,
            Consumer<List<ProfileView>> onEnd) {
        int starts = via.starts();
        var ended = new CompletableFuture<Void>();
        return register.call(via, (_, _) -> export.next(), page -> {
                    if (page == null) {
                        ended.complete(null);
                        onEnd.accept(profiles);
                    } else {
                        page.stream()
                                .map(Translation::profile)
                                .filter(profile -> !Objects.requireNonNull(profile.members())
                                        .getFirst()
                                        .contains(":person-"))
                                .forEach(profiles::add);
                    }
                })
                .thenCompose(isAnswered -> isAnswered && !ended.isDone() && via.starts() == starts
                        ? pull(via, export, profiles, onEnd)
                        : CompletableFuture.completedFuture(ended.isDone()));
    }

    /** Outcomes show what no export does: the marks, and the IDs of the events that have been seen. */
    private void judge(List<Read.Answer> answers, SortedMap<Long, String> left) {
        var history = new History();
        history.addLog(List.of(new LogEntry(1, TinyWorld.POLICY)));
        left.forEach((position, marker) -> {
            List<Event> sent = List.of(Objects.requireNonNull(eventsByMarker.get(marker)));
            Outcome outcome = told.get(marker);
            history.addLog(List.of(new LogEntry(position, sent.getFirst())));
            history.add(
                    outcome == null
                            ? Write.unknown(ALWAYS, sent)
                            : Write.answered(ALWAYS, sent, List.of(new Result(position, outcome))));
        });
        answers.forEach(answer -> history.add(new Read(ALWAYS, 0, history.logEnd(), answer)));
        Verdict verdict = Checker.check(history, 0, 1);
        observer.count("events compared with the model", left.size());
        if (!verdict.passed()) {
            register.fail("it differs from the model: " + verdict.violations());
        }
    }
}

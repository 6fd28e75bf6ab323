package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.history.ChangePage;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Write;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes each kind of call for one tenant and records it in the history. A future says whether it was answered. */
public final class Tenant {
    private static final String EXPORT_PAGE = "export page";
    private static final long WATCH_MILLIS = 100;

    /** What the HTTP layer turns into 429 or 503. */
    private static final Set<Failure> MAY_PASS = EnumSet.of(Failure.UNAVAILABLE, Failure.OVERLOADED, Failure.OVERTAKEN);

    private final World world;
    private final Observer observer;
    private final TenantPlan plan;
    private final Expiries expiries = new Expiries();
    private final History history = new History();
    private final Set<String> ofSource = new TreeSet<>();
    private final HiddenIds hiddenIds = new HiddenIds();
    private final SequencedSet<String> profileIds = new LinkedHashSet<>();
    private @Nullable TenantInfo lastInfo;
    private long position;
    private long acknowledged;
    private int id;
    private long seed;
    private int calls;

    public Tenant(World world, Observer observer, TenantPlan plan) {
        this.world = world;
        this.observer = observer;
        this.plan = plan;
    }

    public TenantPlan plan() {
        return plan;
    }

    /** As nodes name it to each other. */
    public int id() {
        return id;
    }

    public Expiries expiries() {
        return expiries;
    }

    public History history() {
        return history;
    }

    /** The highest position that any client has been told of. */
    public long position() {
        return position;
    }

    /** How many events. Unlike the position it never leaps, which would take clients away from all that is stored. */
    long acknowledged() {
        return acknowledged;
    }

    /** Null until the tenant's creation has been acknowledged. */
    public @Nullable TenantInfo lastInfo() {
        return lastInfo;
    }

    /** Every ID seen so far, most of them long merged away. */
    public List<String> profileIds() {
        return List.copyOf(profileIds);
    }

    /** A restored copy, whose history begins as this one's does. The log and the changes must have been read to their end. */
    public Tenant copyAt(long last, String name) {
        var copy = new Tenant(world, observer, plan.named(name));
        List<LogEntry> kept = history.log().stream()
                .filter(logged -> logged.position() <= last)
                .toList();
        copy.position = last;
        eventsSaved().forEach(event -> copy.ofSource.addAll(event.identifiers()));
        copy.hiddenIds.note(eventsSaved());
        copy.acknowledged = kept.size();
        copy.history.addLog(kept);
        copy.history.add(
                Write.unknown(new Span(0, 0, 0), eventsSent(history.plainLog().subList(0, kept.size()))));
        copy.history.add(new ChangePage(
                0,
                history.changePages().stream()
                        .flatMap(page -> page.changes().stream())
                        .filter(change -> change.position() <= last)
                        .distinct()
                        .sorted(Comparator.comparingLong(Change::position))
                        .toList()));
        return copy;
    }

    public List<Event> eventsSaved() {
        return eventsSent(history.plainLog());
    }

    private static List<Event> eventsSent(List<LogEntry> log) {
        return log.stream()
                .flatMap(logged -> logged.entry() instanceof Event event && !event.isFromSystem()
                        ? Stream.of(event)
                        : Stream.empty())
                .toList();
    }

    public CompletableFuture<Boolean> put(SimulatedNode via, int policy, int partitions) {
        var change = Translation.change(plan.policies().get(policy), partitions);
        return call(via, "put", service -> service.putTenant(plan.name(), change), this::recordInfo, (_, _) -> {});
    }

    public CompletableFuture<Boolean> expire(SimulatedNode via, Map<String, @Nullable Integer> days) {
        var change = PolicyChange.NONE.withExpiry(days);
        return call(
                via,
                "expire " + days,
                service -> service.putTenant(plan.name(), change),
                this::recordInfo,
                (_, _) -> {});
    }

    public CompletableFuture<Boolean> describe(SimulatedNode via) {
        return ask(via, "describe", IdentityService::describe, this::recordInfo);
    }

    public CompletableFuture<Boolean> write(SimulatedNode via, List<Event> events) {
        return write(via, events, false);
    }

    CompletableFuture<Boolean> write(SimulatedNode via, List<Event> events, boolean isCollected) {
        hiddenIds.note(events);
        var batch = Translation.batch(events, via.machine().wallMillis(), plan.spelling());
        return call(
                via,
                "write of " + events.size(),
                withEntry((service, entry) -> isCollected
                        ? via.collector().write(entry, plan.spelling().code(), batch)
                        : service.write(entry, plan.spelling().code(), batch)),
                (span, outcomes) -> {
                    history.add(Write.answered(span, events, Translation.results(outcomes)));
                    acknowledged += events.size();
                    reached(span, outcomes.position(outcomes.count() - 1));
                },
                (span, failure) -> history.add(
                        failure == Failure.OVERLOADED ? Write.overloaded(span, events) : Write.unknown(span, events)));
    }

    public CompletableFuture<Boolean> resolve(SimulatedNode via, List<String> texts, boolean members, long atLeast) {
        return atLeast == Read.LATEST && !members && calls % 3 != 0
                ? resolveAfterBarrier(via, texts)
                : resolveOnLoop(via, texts, members, atLeast);
    }

    /** As the lookup thread does. What that leaves to the loop is a call of its own here. */
    private CompletableFuture<Boolean> resolveAfterBarrier(SimulatedNode via, List<String> texts) {
        var thread = new LookupThread(plan, Translation.identifiers(texts, plan.spelling()), calls);
        var isAnswered = new AtomicBoolean();
        Request<@Nullable Resolution> request = thread::answerAfterBarrier;
        return ask(via, "resolve after a barrier", request, (span, found) -> {
                    if (found != null) {
                        isAnswered.set(true);
                        observer.count("lookups answered after a barrier", 1);
                        resolved(span, texts, Read.LATEST, found);
                    }
                })
                .thenCompose(hasEnded -> hasEnded && !isAnswered.get()
                        ? resolveOnLoop(via, texts, false, Read.LATEST)
                        : CompletableFuture.completedFuture(hasEnded));
    }

    private CompletableFuture<Boolean> resolveOnLoop(
            SimulatedNode via, List<String> texts, boolean members, long atLeast) {
        Request<Resolution> request = (service, entry) ->
                service.resolve(entry, Translation.identifiers(texts, plan.spelling()), members, least(atLeast));
        return ask(via, described("resolve", atLeast), request, (span, found) -> resolved(span, texts, atLeast, found));
    }

    /** For a while, looks the identifier up after every task of the node. */
    void watch(SimulatedNode node, String text) {
        List<String> texts = List.of(text);
        var thread = new LookupThread(plan, Translation.identifiers(texts, plan.spelling()), calls);
        long endMillis = world.millis() + WATCH_MILLIS;
        node.machine().afterEachTask(() -> {
            if (world.millis() > endMillis) {
                return false;
            }
            node.peek(thread::nextAnswer).flatMap(answer -> answer).ifPresent(found -> {
                observer.count("answers between two tasks", 1);
                resolved(new Span(calls++, world.nanos(), world.nanos()), texts, 0, found);
            });
            return true;
        });
    }

    private void resolved(Span span, List<String> texts, long atLeast, Resolution found) {
        List<@Nullable ProfileView> profiles = new ArrayList<>();
        found.profiles().forEach(profile -> profiles.add(profile == null ? null : seen(profile)));
        record(span, atLeast, found.asOf(), new Read.Resolved(texts, profiles));
    }

    public CompletableFuture<Boolean> profile(SimulatedNode via, String id, long atLeast) {
        return read(via, "profile", Query.profile(id, true), atLeast, (span, found) -> {
            var profile = found.profile() == null ? null : seen(found.profile());
            record(span, atLeast, found.asOf(), new Read.ById(id, profile, found.redirectedFrom()));
        });
    }

    public CompletableFuture<Boolean> explain(SimulatedNode via, String from, String to, long atLeast) {
        return read(
                via,
                "explain",
                Query.explain(
                        Translation.identifier(from, plan.spelling()), Translation.identifier(to, plan.spelling())),
                atLeast,
                (span, found) -> {
                    record(
                            span,
                            atLeast,
                            found.asOf(),
                            new Read.Explained(from, to, Translation.textsOrNull(found.path())));
                });
    }

    /** Recorded only if one page has them all, since the next may be of another position. */
    public CompletableFuture<Boolean> held(SimulatedNode via, long atLeast) {
        return read(via, "held", Translation.ALL_HELD, atLeast, (span, page) -> {
            if (page.cursor() == null) {
                observer.count("lists of held pairs checked", 1);
                record(span, atLeast, page.asOf(), Translation.held(page));
            }
        });
    }

    public CompletableFuture<Boolean> stats(SimulatedNode via) {
        return ask(via, "stats", (service, entry) -> service.stats(entry, Read.LATEST), (span, found) -> {
            observer.count("stats checked", 1);
            record(span, Read.LATEST, found.asOf(), Translation.stats(found.counts()));
        });
    }

    /** Not recorded, since the model's answers have no marks. */
    public CompletableFuture<Boolean> links(SimulatedNode via, String identifier, Consumer<ProfileLinks> onAnswer) {
        return read(
                via,
                "links",
                Query.links(Translation.identifier(identifier, plan.spelling())),
                position,
                (_, found) -> onAnswer.accept(found));
    }

    public CompletableFuture<Boolean> changes(SimulatedNode via, long after, int limit) {
        return ask(via, "changes", (service, entry) -> service.changes(entry, after, limit), (_, changes) -> {
            history.add(new ChangePage(
                    after, changes.stream().map(Translation::change).toList()));
        });
    }

    /** Adds a page to the given copy of the log, unless another call has done so meanwhile. */
    public CompletableFuture<Boolean> extendLog(SimulatedNode via, History copy, int limit) {
        long after = copy.logEnd();
        return ask(via, "log", (service, entry) -> service.log(entry, after, limit), (_, page) -> {
            page.forEach(expiries::see);
            List<LogEntry> entries = page.stream()
                    .map(Translation::logEntry)
                    .map(this::withRestated)
                    .map(logged -> hiddenIds.revealed(logged, seed))
                    .toList();
            if (copy.logEnd() == after) {
                copy.addLog(entries);
            }
        });
    }

    public CompletableFuture<Boolean> export(SimulatedNode via) {
        var opened = new CompletableFuture<IdentityService.Export>();
        int starts = via.starts();
        long start = world.nanos();
        return ask(via, "export", IdentityService::export, (_, export) -> opened.complete(export))
                .thenCompose(answered -> answered
                        ? pull(via, opened.join(), start, new ArrayList<>(), starts)
                        : CompletableFuture.completedFuture(false));
    }

    /** Pauses between pages, so that writes overtake the export. */
    private CompletableFuture<Boolean> pull(
            SimulatedNode via, IdentityService.Export export, long start, List<ProfileView> profiles, int starts) {
        var pause = new CompletableFuture<Void>();
        world.schedule(world.random().nextInt(50), () -> pause.complete(null));
        var ended = new CompletableFuture<Void>();
        return pause.thenCompose(_ -> via.starts() != starts
                        ? CompletableFuture.completedFuture(false)
                        : ask(via, EXPORT_PAGE, (_, _) -> export.next(), (span, page) -> {
                            if (page == null) {
                                var whole = new Span(span.client(), start, span.endNanos());
                                record(whole, Read.LATEST, export.asOf(), new Read.Export(profiles));
                                ended.complete(null);
                            } else {
                                page.forEach(profile -> profiles.add(Translation.profile(profile)));
                            }
                        }))
                .thenCompose(answered -> answered && !ended.isDone()
                        ? pull(via, export, start, profiles, starts)
                        : CompletableFuture.completedFuture(answered));
    }

    private LogEntry withRestated(LogEntry logged) {
        return logged.entry() instanceof Event event
                        && event.isFromSystem()
                        && (event.op() == Op.ERASE || event.op() == Op.UNSUPPRESS)
                ? new LogEntry(logged.position(), Translation.restated(event, ofSource, seed, plan.spelling()))
                : logged;
    }

    private void recordInfo(Span span, TenantInfo info) {
        if (lastInfo == null || info.position() >= lastInfo.position()) {
            lastInfo = info;
        }
        var counts = info.counts();
        record(
                span,
                Read.LATEST,
                info.position(),
                new Read.Counts(counts.identifiers(), counts.profiles(), counts.held()));
    }

    private ProfileView seen(io.idgraph.graph.profile.ProfileView profile) {
        profileIds.add(profile.id());
        return Translation.profile(profile);
    }

    private void record(Span span, long atLeast, long asOf, Read.Answer answer) {
        history.add(new Read(span, atLeast, asOf, answer));
        reached(span, asOf);
    }

    private void reached(Span span, long answeredAt) {
        position = Math.max(position, answeredAt);
        observer.trace(() -> plan.name() + " call " + span.client() + " is answered at " + answeredAt);
    }

    private <R> CompletableFuture<Boolean> read(
            SimulatedNode via, String what, Query<R> query, long atLeast, BiConsumer<Span, R> onAnswer) {
        return ask(
                via,
                described(what, atLeast),
                (service, entry) -> service.read(entry, query, least(atLeast)),
                onAnswer);
    }

    private static String described(String what, long atLeast) {
        return atLeast == Read.LATEST ? what : what + " at least " + atLeast;
    }

    private static long least(long atLeast) {
        return atLeast == Read.LATEST ? IdentityService.LATEST : atLeast;
    }

    private <R extends @Nullable Object> CompletableFuture<Boolean> ask(
            SimulatedNode via, String what, Request<R> request, BiConsumer<Span, R> onAnswer) {
        return call(via, what, withEntry(request), onAnswer, (_, _) -> {});
    }

    private <R extends @Nullable Object> Function<IdentityService, CompletableFuture<R>> withEntry(Request<R> request) {
        return service -> withEntry(plan.name(), service, request);
    }

    /** Looking a name up has its own time limit, so a call that had to wait for that goes no further. */
    public static <R extends @Nullable Object> CompletableFuture<R> withEntry(
            String name,
            IdentityService service,
            BiFunction<IdentityService, TenantEntry, CompletableFuture<R>> request) {
        CompletableFuture<TenantEntry> lookup = service.tenant(name);
        boolean cached = lookup.isDone();
        return lookup.thenCompose(entry -> cached
                ? request.apply(service, entry)
                : ServiceException.failed(Failure.UNAVAILABLE, "the name was new to this node"));
    }

    private <R extends @Nullable Object> CompletableFuture<Boolean> call(
            SimulatedNode via,
            String what,
            Function<IdentityService, CompletableFuture<R>> request,
            BiConsumer<Span, R> onAnswer,
            BiConsumer<Span, Failure> onFailure) {
        int number = calls++;
        long start = world.nanos();
        observer.trace(() -> plan.name() + " call " + number + " via " + via.name() + ": " + what);
        return via.call(what, node -> {
                    TenantEntry entry = node.administration().cachedTenant(plan.name());
                    id = entry == null ? id : entry.id();
                    seed = entry == null ? seed : entry.seed();
                    return request.apply(node.service());
                })
                .handle((answer, thrown) -> {
                    var span = new Span(number, start, world.nanos());
                    if (thrown == null) {
                        onAnswer.accept(span, answer);
                    } else {
                        onFailure.accept(span, failureOf(number, what, ServiceException.of(thrown)));
                    }
                    return thrown == null;
                })
                .exceptionally(thrown -> {
                    observer.fail("an answer makes no sense: " + what, thrown);
                    return false;
                });
    }

    private Failure failureOf(int number, String what, ServiceException error) {
        observer.trace(() -> plan.name() + " call " + number + " fails: " + error.failure() + " " + error.getMessage());
        observer.count("failed calls: " + error.failure(), 1);
        if (!MAY_PASS.contains(error.failure()) && !(what.equals(EXPORT_PAGE) && error.failure() == Failure.GONE)) {
            observer.fail(
                    "a valid call was refused: " + what + ", " + error.failure() + " " + error.getMessage(), null);
        }
        return error.failure();
    }

    private interface Request<R extends @Nullable Object>
            extends BiFunction<IdentityService, TenantEntry, CompletableFuture<R>> {}
}

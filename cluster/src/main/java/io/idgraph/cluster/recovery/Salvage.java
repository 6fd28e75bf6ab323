package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.recovery.SalvagedEvents.Cursor;
import io.idgraph.cluster.recovery.SalvagedEvents.Part;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Makes a new log from the records of shards that stopped at different moments. Two moments are never joined: the newest
 * shards go first, and a profile from an older one loses the members that they have given. So each profile is part of one
 * that the tenant once had. What the records lack of the end of the old log follows.
 */
final class Salvage {
    /** Does a little, and says whether that was the last. It may be run again if it fails. */
    private interface Stage extends Supplier<CompletableFuture<Boolean>> {}

    /** The position is that of the last entry which it is known to show. */
    private record Source(int shard, Part part, long position) {}

    private final LeaderContext context;
    private final Salvages.Log log;
    private final int tenant;
    private final LogEnd end;
    private final Remains remains;
    private final SalvagedLog made;
    private final SalvagedBlocks blocks;
    private final Map<Integer, SliceSurvey> surveys = new TreeMap<>();
    private final List<Stage> stages = new ArrayList<>(List.of(this::plan));

    private CompletableFuture<Integer> step = CompletableFuture.completedFuture(0);
    private int stagesDone;
    private boolean sourceHasChanged;
    private Cursor cursor = Cursor.START;

    Salvage(
            LeaderContext context,
            Salvages.Log log,
            Shard shard,
            int tenant,
            TenantRef standIn,
            LogEnd end,
            Remains remains) {
        this.context = context;
        this.log = log;
        this.tenant = tenant;
        this.end = end;
        this.remains = remains;
        made = new SalvagedLog(context, shard, standIn, end.position());
        blocks = new SalvagedBlocks(made);
    }

    boolean isInto(Shard shard, TenantRef standIn) {
        return made.isOf(shard, standIn);
    }

    /** Gives the percentage done, or {@link Salvages#SPOILT}. */
    CompletableFuture<Integer> step() {
        if (step.isDone() && stagesDone < stages.size()) {
            step = made.isAsLeft().thenCompose(isAsLeft -> {
                if (!isAsLeft || sourceHasChanged) {
                    return CompletableFuture.completedFuture(Salvages.SPOILT);
                }
                return stages.get(stagesDone).get().thenApply(wasLast -> {
                    if (wasLast) {
                        stagesDone++;
                        cursor = Cursor.START;
                    }
                    return Salvages.PERCENT * stagesDone / stages.size();
                });
            });
        }
        return step;
    }

    private CompletableFuture<Boolean> plan() {
        var shards = new TreeSet<>(remains.slices());
        shards.addAll(entry().wantedShards());
        shards.addAll(List.of(remains.home(), entry().home(), entry().wantedHome()));
        shards.removeIf(shard -> context.directory().nodesOf(shard).isEmpty());
        return SliceSurvey.ask(context, tenant, shards).thenApply(answers -> {
            surveys.putAll(answers);
            addStages(new SalvagePolicies(ownPolicy()));
            return true;
        });
    }

    private void addStages(SalvagePolicies policies) {
        List<Source> profiles = new ArrayList<>(sources(Part.PROFILES));
        profiles.add(new Source(remains.home(), Part.GIANTS, end.position()));
        profiles.sort(Comparator.comparingLong(Source::position).reversed());

        addPolicy(policies.linking());
        addSources(List.of(new Source(remains.home(), Part.BLOCKS, end.position())));
        addSources(sources(Part.RETRACTIONS));
        addSources(profiles);
        stages.add(() -> {
            blocks.rememberLinksOfLifted();
            return CompletableFuture.completedFuture(true);
        });
        addSources(sources(Part.PERSONAL_CUTS));
        addSources(sources(Part.CUT_PARTNERS));
        addEvents(blocks::blocks);
        addSources(sources(Part.BLOCKED_PAIRS));
        addSources(sources(Part.RESERVED_ENDS));
        addPolicy(policies.guarding());
        addSources(sources(Part.RESERVATIONS));
        addPolicy(policies.linking());
        addEvents(blocks::lifts);
        addPolicy(policies.holding());
        addSources(sources(Part.HOLDS));
        if (remains.allHaveLogTo() < end.position()) {
            addPolicy(policies.linking());
            var tail = new LogTail(
                    request -> log.page(entry(), request, context.deadline()),
                    made,
                    policies,
                    context.directory()::roughMillis,
                    remains.allHaveLogTo(),
                    end.position());
            stages.add(tail::replayMore);
        }
        addSources(sources(Part.HELD_PARTNERS));
        addPolicy(policies.own());
    }

    private List<Source> sources(Part part) {
        return surveys.entrySet().stream()
                .map(survey -> {
                    long least = remains.current().contains(survey.getKey()) ? end.position() : 0;
                    return new Source(
                            survey.getKey(),
                            part,
                            Math.max(least, survey.getValue().position()));
                })
                .toList();
    }

    private void addPolicy(Policy policy) {
        stages.add(() -> made.append(policy).thenApply(_ -> true));
    }

    /** The events are worked out when their turn comes. */
    private void addEvents(Supplier<List<Event>> events) {
        Deque<Event> waiting = new ArrayDeque<>();
        stages.add(() -> {
            waiting.addAll(events.get());
            return CompletableFuture.completedFuture(true);
        });
        stages.add(() -> {
            List<Event> page =
                    waiting.stream().limit(SalvagedEvents.EVENTS_PER_PAGE).toList();
            return made.append(page).thenApply(_ -> {
                page.forEach(_ -> waiting.remove());
                return waiting.isEmpty();
            });
        });
    }

    private void addSources(List<Source> sources) {
        sources.forEach(source -> stages.add(() -> readMore(source)));
    }

    private CompletableFuture<Boolean> readMore(Source source) {
        ByteWriter request =
                cursor.writeTo(new Address(source.shard(), tenant).request().constant(source.part()));
        return context.groups()
                .toLeader(source.shard(), Method.READ_REMAINS, request, context.deadline())
                .thenCompose(reply -> {
                    sourceHasChanged |= !SliceSurvey.read(reply).isAt(surveys.get(source.shard()));
                    Cursor next = Cursor.read(reply);
                    EventBatch page = reply.optional(EventBatch::of);
                    List<Event> events = page == null ? List.of() : page.events();
                    boolean isOfProfiles = source.part() == Part.PROFILES || source.part() == Part.GIANTS;
                    return made.append(toAppend(source, events)).thenApply(_ -> {
                        cursor = next;
                        if (isOfProfiles && next.isEnd()) {
                            made.endSource(source.position());
                        }
                        return next.isEnd();
                    });
                });
    }

    private List<Event> toAppend(Source source, List<Event> page) {
        return switch (source.part()) {
            case BLOCKS -> {
                blocks.add(page);
                yield List.of();
            }
            case RETRACTIONS, RESERVED_ENDS -> page;
            case PROFILES, GIANTS -> made.withoutEarlierSources(page, blocks::stands);
            case PERSONAL_CUTS, BLOCKED_PAIRS ->
                page.stream().map(blocks::linkIfListed).toList();
            case CUT_PARTNERS ->
                page.stream()
                        .filter(event -> event.identifiers().stream().anyMatch(blocks::stands)
                                && made.lacks(event.identifiers()))
                        .toList();
            case RESERVATIONS ->
                page.stream()
                        .filter(event -> made.meetsAWait(event, ownPolicy()))
                        .toList();
            case HOLDS ->
                page.stream()
                        .filter(event -> !made.isLinked(event.identifiers()))
                        .map(made::holdOrRetract)
                        .toList();
            case HELD_PARTNERS ->
                page.stream()
                        .filter(event -> made.lacks(event.identifiers()) || outdatesARetraction(source, event))
                        .toList();
        };
    }

    /** An older shard may still have the pair as it was before the link that is held. */
    private boolean outdatesARetraction(Source source, Event inPlaceOfHold) {
        List<Identifier> pair = inPlaceOfHold.identifiers();
        PairRecord record = made.recordOf(pair);
        return made.hasSourceBefore(source.position())
                && !record.isHeld()
                && record.mark() < inPlaceOfHold.ts()
                && !made.isRetractedInPlaceOfHold(pair)
                && !made.isLinked(pair);
    }

    private Policy ownPolicy() {
        return Objects.requireNonNull(end.policy());
    }

    private TenantEntry entry() {
        TenantEntry entry = context.directory().cachedTenant(tenant);
        if (entry == null) {
            throw new ServiceException(
                    Failure.UNAVAILABLE, "this node does not know the tenant that is being salvaged");
        }
        return entry;
    }
}

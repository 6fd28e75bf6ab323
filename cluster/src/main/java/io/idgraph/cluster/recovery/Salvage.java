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
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a new log from the records of shards that stopped at different moments. Two moments are never joined: the newest
 * shards go first, and a profile from an older one loses the members that they have given. So each profile is part of one
 * that the tenant once had. What the records lack of the end of the old log follows.
 */
final class Salvage {
    /** Does a little, and says whether that was the last. It may be run again if it fails. */
    private interface Stage extends Supplier<CompletableFuture<Boolean>> {}

    /** The position is that of the last entry which it is known to show. */
    private record Source(Address address, Part part, long position) {}

    /** Gives what to append for one event of a source, which is as of the position. */
    private interface Sieve extends BiFunction<Event, Long, Stream<Event>> {}

    private final LeaderContext context;
    private final Salvages.Log log;
    private final int tenant;
    private final LogEnd end;
    private final Remains remains;
    private final SalvagedLog made;
    private final SalvagedBlocks blocks = new SalvagedBlocks();
    private final Map<Address, SliceSurvey> surveys = new LinkedHashMap<>();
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
        return SliceSurvey.ask(context, tenant, shards)
                .thenCompose(own -> new HeirSlices(own, end.position())
                        .search(context, entry())
                        .thenApply(ofHeirs -> {
                            own.forEach((shard, survey) -> surveys.put(new Address(shard, tenant), survey));
                            ofHeirs.forEach(found -> surveys.put(found.address(), found.survey()));
                            addStages(new SalvagePolicies(ownPolicy()));
                            return true;
                        }));
    }

    private void addStages(SalvagePolicies policies) {
        var home = new Address(remains.home(), tenant);
        List<Source> profiles = new ArrayList<>(sources(Part.PROFILES));
        profiles.add(new Source(home, Part.GIANTS, end.position()));
        profiles.sort(Comparator.comparingLong(Source::position).reversed());

        long newest = profiles.getFirst().position();
        var old = new OldLog(request -> log.page(entry(), request, context.deadline()), end.position());
        var holds = new SalvagedHolds(made, blocks, end.position());
        List<Source> records = sources(Part.HOLDS);

        addPolicy(policies.linking());
        addSources(List.of(new Source(home, Part.BLOCKS, end.position())), (event, _) -> {
            blocks.add(event);
            return Stream.of(event);
        });
        stages.add(new TailBlocks(old, blocks, remains.allHaveLogTo())::readMore);
        addSources(sources(Part.RETRACTIONS), (event, _) -> Stream.of(event));
        for (Source source : profiles) {
            addSources(List.of(source), (link, asOf) -> Stream.of(link).filter(_ -> stillLinks(link, asOf)));
            stages.add(() -> {
                made.endSource(source.position());
                return CompletableFuture.completedFuture(true);
            });
        }
        addSources(records, holds::ofRecord);
        addSources(profiles.reversed(), holds::ofLink);
        var tail = new LogTail(
                old, made, new TailHolds(holds, newest == end.position()), policies, remains.allHaveLogTo());
        if (remains.allHaveLogTo() < end.position()) {
            stages.add(tail::replayMore);
        }
        // These are exact, and what was worked out since may have replaced them.
        addSources(
                records.stream()
                        .filter(source -> source.position() >= end.position())
                        .toList(),
                holds::ofRecord);
        List<Source> lists = sources(Part.HELD_PARTNERS).reversed();
        addSources(lists, (listed, asOf) -> holds.ofListedClaim(listed, asOf, asOf >= end.position()));
        addSources(
                lists,
                (listed, asOf) -> asOf == newest && asOf == end.position() && tail.isWhole()
                        ? holds.ofListedCut(listed, asOf, remains.allHaveLogTo())
                        : holds.ofListed(listed, asOf));
        addSources(
                profiles.stream().filter(source -> source.position() < newest).toList(), holds::ofLinkThatIsListed);
        addPolicy(policies.own());
    }

    /** Whether a profile's link, or its member, is neither given by a newer source nor cut by a later block. */
    private boolean stillLinks(Event link, long asOf) {
        List<Identifier> ends = link.identifiers();
        return ends.stream().noneMatch(made::hasSourceOf)
                && (ends.size() == 1 || blocks.thatCut(ends, asOf).isEmpty());
    }

    /** The oldest first. */
    private List<Source> sources(Part part) {
        return surveys.entrySet().stream()
                .map(survey -> {
                    Address slice = survey.getKey();
                    boolean isCurrent =
                            slice.tenant() == tenant && remains.current().contains(slice.shard());
                    long least = isCurrent ? end.position() : 0;
                    return new Source(
                            slice, part, Math.max(least, survey.getValue().position()));
                })
                .sorted(Comparator.comparingLong(Source::position))
                .toList();
    }

    private void addPolicy(Policy policy) {
        stages.add(() -> made.append(policy).thenApply(_ -> true));
    }

    private void addSources(List<Source> sources, Sieve sieve) {
        sources.forEach(source -> stages.add(() -> readMore(source, sieve)));
    }

    private CompletableFuture<Boolean> readMore(Source source, Sieve sieve) {
        ByteWriter request = cursor.writeTo(source.address().request().constant(source.part()));
        return context.groups()
                .toLeader(source.address().shard(), Method.READ_REMAINS, request, context.deadline())
                .thenCompose(reply -> {
                    sourceHasChanged |= !SliceSurvey.read(reply).isAt(surveys.get(source.address()));
                    Cursor next = Cursor.read(reply);
                    EventBatch page = reply.optional(EventBatch::of);
                    List<Event> events = page == null ? List.of() : page.events();
                    List<Event> kept = events.stream()
                            .flatMap(event -> sieve.apply(event, source.position()))
                            .toList();
                    return made.append(kept).thenApply(_ -> {
                        cursor = next;
                        return next.isEnd();
                    });
                });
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

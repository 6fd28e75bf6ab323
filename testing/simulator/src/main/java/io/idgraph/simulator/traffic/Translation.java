package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Entry;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Status;
import io.idgraph.testkit.model.WeakJoins;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Between the system's types and the checker's, which share no code on purpose. This stands in for the HTTP layer. */
final class Translation {
    static final Query<HeldPage> ALL_HELD = Query.held(null, null, 10_000);

    private Translation() {}

    static EventBatch batch(List<Event> events, long receivedMillis, Normalisation spelling) {
        return EventBatch.of(
                events.stream()
                        .map(event -> new io.idgraph.graph.event.Event(
                                io.idgraph.graph.event.Op.valueOf(event.op().name()),
                                event.id(),
                                event.ts() == Event.NO_TS ? receivedMillis : event.ts(),
                                identifiers(event.identifiers(), spelling),
                                (event.confirmed() ? Flags.CONFIRMED : 0)
                                        | (event.onlyNamed() ? Flags.ONLY_NAMED : 0)
                                        | (event.suppress() ? Flags.SUPPRESS : 0)))
                        .toList(),
                new Origin(1, receivedMillis));
    }

    static PolicyChange change(Policy policy, int partitions) {
        Map<String, @Nullable Integer> limits = new TreeMap<>();
        TenantPlan.LIMITED_TYPES.forEach(type -> limits.put(type, null));
        limits.putAll(policy.limits());
        List<String> weakTypes = policy.weakTypes().stream().sorted().toList();
        return new PolicyChange(policy.maxProfileSize(), limits, weakTypes, policy.autoRepair(), null, partitions)
                .withAliasTypes(policy.aliasTypes().isEmpty() ? null : List.copyOf(new TreeSet<>(policy.aliasTypes())))
                .withEmails(policy.confirmEmails(), policy.hashedEmails())
                .withWeakJoins(io.idgraph.graph.policy.WeakJoins.valueOf(
                        policy.weakJoins().name()));
    }

    static List<Identifier> identifiers(List<String> texts, Normalisation spelling) {
        return texts.stream().map(text -> identifier(text, spelling)).toList();
    }

    static Identifier identifier(String text, Normalisation spelling) {
        return text.startsWith("email:") ? Normaliser.of(spelling).parse(text) : Identifier.of(text);
    }

    static @Nullable List<String> textsOrNull(@Nullable List<Identifier> identifiers) {
        return identifiers == null ? null : texts(identifiers);
    }

    static List<Result> results(Outcomes outcomes) {
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < outcomes.count(); i++) {
            Map<Pair, HoldReason> held = reasons(outcomes.held(i));
            Status status = Status.valueOf(outcomes.status(i).name());
            Erasure erasure = Objects.requireNonNullElse(outcomes.erasure(i), new Erasure(0, List.of(), false));
            results.add(new Result(
                    outcomes.position(i),
                    new Outcome(
                            status,
                            held,
                            outcomes.stillConnected(i),
                            Set.copyOf(texts(outcomes.leftOut(i))),
                            erasure.removed(),
                            Set.copyOf(texts(erasure.heldPartners())))));
        }
        return results;
    }

    static Read.Held held(HeldPage page) {
        return new Read.Held(reasons(page.held().stream().map(Hold::pair).toList()));
    }

    static Read.Stats stats(Stats counts) {
        Map<HoldReason, Long> held = new LinkedHashMap<>();
        counts.heldByReason().forEach((reason, count) -> held.put(HoldReason.valueOf(reason.name()), count));
        return new Read.Stats(counts.identifiersByType(), counts.profilesBySize(), held);
    }

    private static Map<Pair, HoldReason> reasons(List<HeldPair> pairs) {
        Map<Pair, HoldReason> held = new LinkedHashMap<>();
        pairs.forEach(pair -> held.put(
                new Pair(pair.a().toString(), pair.b().toString()),
                HoldReason.valueOf(pair.reason().name())));
        return held;
    }

    static ProfileView profile(io.idgraph.graph.profile.ProfileView profile) {
        return new ProfileView(profile.id(), profile.version(), profile.size(), textsOrNull(profile.members()));
    }

    static Change<String> change(io.idgraph.graph.result.Change change) {
        Map<String, String> moved = new LinkedHashMap<>();
        change.moved().forEach((identifier, id) -> moved.put(identifier.toString(), id));
        return new Change<>(
                change.position(),
                Change.Kind.valueOf(change.kind().name()),
                Set.copyOf(change.from()),
                Set.copyOf(change.to()),
                moved,
                Set.copyOf(texts(change.removed())));
    }

    static io.idgraph.testkit.history.LogEntry logEntry(LogEntry logged) {
        Entry entry = switch (logged) {
            case LogEntry.OfEvent(var _, var event, var _, var _) ->
                new Event(
                        Op.valueOf(event.op().name()),
                        event.id(),
                        event.ts(),
                        texts(event.identifiers()),
                        event.is(Flags.CONFIRMED),
                        event.is(Flags.ONLY_NAMED),
                        event.is(Flags.SUPPRESS));
            case LogEntry.OfPolicy(var _, var policy, var _, var _) ->
                new Policy(
                                policy.maxProfileSize(),
                                policy.limits(),
                                Set.copyOf(policy.weakTypes()),
                                policy.autoRepair())
                        .withEmails(policy.confirmEmails(), policy.hashedEmails())
                        .withWeakJoins(WeakJoins.valueOf(policy.weakJoins().name()))
                        .withAliasTypes(Set.copyOf(policy.aliasTypes()));
        };
        return new io.idgraph.testkit.history.LogEntry(logged.position(), entry);
    }

    /** A restore erases by fingerprints, which only the tenant's seed can match with identifiers. */
    static Event restated(Event entry, Collection<String> known, long seed, Normalisation spelling) {
        Map<String, String> byFingerprint = new HashMap<>();
        known.forEach(text -> byFingerprint.put(
                Fingerprint.of(new Keys(seed), identifier(text, spelling)).toString(), text));
        return entry.with(
                entry.id(),
                entry.identifiers().stream()
                        .map(each -> byFingerprint.getOrDefault(each, each))
                        .toList());
    }

    private static List<String> texts(List<Identifier> identifiers) {
        return identifiers.stream().map(Identifier::toString).toList();
    }
}

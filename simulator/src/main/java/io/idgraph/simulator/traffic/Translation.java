package io.idgraph.simulator.traffic;

import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.Spelling;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Entry;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Expiry;
import io.idgraph.testkit.model.Flag;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.NewPairs;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Between the system's types and the checker's, which share no code on purpose. This stands in for the HTTP layer. */
final class Translation {
    private Translation() {}

    static EventBatch batch(List<Event> events, long receivedMillis) {
        return EventBatch.of(events.stream()
                        .map(event -> new io.idgraph.graph.event.Event(
                                io.idgraph.graph.event.Op.valueOf(event.op().name()),
                                event.id(),
                                event.ts() == Event.NO_TS ? receivedMillis : event.ts(),
                                identifiers(event.identifiers()),
                                event.flags().stream()
                                                .mapToInt(Translation::bit)
                                                .sum()
                                        | (event.ts() == Event.NO_TS ? Flags.RECEIVED : Flags.NONE)))
                        .toList())
                .from(new Origin(Origin.CLUSTER_ADMIN, receivedMillis));
    }

    private static int bit(Flag flag) {
        return switch (flag) {
            case CONFIRMED -> Flags.CONFIRMED;
            case RECEIVED -> Flags.RECEIVED;
            case NAMED_ONLY -> Flags.ONLY_NAMED;
            case SUPPRESS -> Flags.SUPPRESS;
        };
    }

    static PolicyChange change(Policy policy, int partitions) {
        Map<String, @Nullable Integer> limits = new TreeMap<>();
        Policy.DEFAULT.limits().keySet().forEach(type -> limits.put(type, null));
        limits.putAll(policy.limits());
        List<String> weakTypes = policy.weakTypes().stream().sorted().toList();
        Map<String, @Nullable Integer> expiry = new TreeMap<>();
        policy.expireAfterDays().forEach((type, days) -> expiry.put(type, days == Policy.NEVER ? null : days));
        return new PolicyChange(policy.maxProfileSize(), limits, weakTypes, policy.autoRepair(), null, partitions)
                .withEmails(policy.confirmEmails(), null)
                .withForgetting(expiry, null);
    }

    static List<Identifier> identifiers(List<String> texts) {
        return texts.stream().map(Translation::identifier).toList();
    }

    static Identifier identifier(String text) {
        return text.startsWith("email:") ? Normaliser.of(Spelling.of("")).parse(text) : Identifier.of(text);
    }

    static @Nullable List<String> textsOrNull(@Nullable List<Identifier> identifiers) {
        return identifiers == null ? null : texts(identifiers);
    }

    static List<Result> results(Outcomes outcomes) {
        List<Result> results = new ArrayList<>();
        for (int i = 0; i < outcomes.count(); i++) {

            Status status = Status.valueOf(outcomes.status(i).name());
            int leftOut = Integer.bitCount(outcomes.expired(i) | outcomes.erased(i));
            results.add(new Result(
                    outcomes.position(i),
                    new Outcome(status, held(outcomes.held(i)), outcomes.stillConnected(i), leftOut)));
        }
        return results;
    }

    static Map<Pair, HoldReason> held(List<HeldPair> pairs) {
        Map<Pair, HoldReason> held = new LinkedHashMap<>();
        pairs.forEach(pair -> held.put(
                new Pair(pair.a().toString(), pair.b().toString()),
                HoldReason.valueOf(pair.reason().name())));
        return held;
    }

    static ProfileView profile(io.idgraph.graph.profile.ProfileView profile) {
        return new ProfileView(profile.id(), profile.version(), profile.size(), textsOrNull(profile.members()));
    }

    static ProfileView exported(io.idgraph.graph.profile.ProfileView profile) {
        return new ProfileView(
                profile.id(), profile.version(), profile.size(), textsOrNull(profile.members()), profile.formerIds());
    }

    static Change<String> change(io.idgraph.graph.result.Change change) {
        Map<String, String> moved = new LinkedHashMap<>();
        change.moved().forEach((identifier, id) -> moved.put(identifier.toString(), id));
        Map<String, String> redirects = new TreeMap<>();
        Set<String> gone = new TreeSet<>();
        change.redirects().forEach((old, id) -> {
            if (id == null) {
                gone.add(old);
            } else {
                redirects.put(old, id);
            }
        });
        return new Change<>(
                change.position(),
                Change.Kind.valueOf(change.kind().name()),
                Set.copyOf(change.from()),
                Set.copyOf(change.to()),
                moved,
                Set.copyOf(texts(change.removed())),
                redirects,
                gone);
    }

    static io.idgraph.testkit.history.LogEntry logEntry(LogEntry logged) {
        Entry entry = switch (logged) {
            case LogEntry.OfEvent(var _, var event, var _, var _) -> entry(event);
            case LogEntry.OfPolicy(var _, var policy, var _, var _) ->
                new Policy(
                                policy.maxProfileSize(),
                                policy.limits(),
                                Set.copyOf(policy.weakTypes()),
                                policy.autoRepair())
                        .withEmails(policy.confirmEmails(), policy.hashedEmails())
                        .expiringAfter(policy.expireAfterDays());
        };
        NewPairs newPairs = logged instanceof LogEntry.OfEvent event
                ? new NewPairs(pairs(event, Effects.Note.LINKED), pairs(event, Effects.Note.HELD))
                : null;
        return new io.idgraph.testkit.history.LogEntry(logged.position(), entry, newPairs);
    }

    private static Set<Pair> pairs(LogEntry.OfEvent logged, Effects.Note note) {
        return logged.pairs(note).stream()
                .map(ends -> Pair.of(ends.get(0).toString(), ends.get(1).toString()))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static Entry entry(io.idgraph.graph.event.Event event) {
        if (event.op() == io.idgraph.graph.event.Op.EXPIRE) {
            return new Expiry(String.valueOf(event.id()), event.ts(), texts(event.identifiers()));
        }
        Set<Flag> flags =
                Arrays.stream(Flag.values()).filter(flag -> event.is(bit(flag))).collect(Collectors.toSet());
        return new Event(Op.valueOf(event.op().name()), event.id(), event.ts(), texts(event.identifiers()), flags);
    }

    private static List<String> texts(List<Identifier> identifiers) {
        return identifiers.stream().map(Identifier::toString).toList();
    }
}

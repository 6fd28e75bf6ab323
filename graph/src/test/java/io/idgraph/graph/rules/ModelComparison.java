package io.idgraph.graph.rules;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.WholeResolution;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Profile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Gives the same log to the rules and to the naive model, and fails at the first difference. A replica that gets each
 * batch in one piece, takes no {@link PlainLinks} and is never restored from a checkpoint, must produce the same bytes.
 */
final class ModelComparison {
    private static final long SEEN_TIMES_END = 1L << 47;

    final Model model = new Model();
    /** How often each status, hold reason and kind of change has come up. */
    final Map<String, Integer> seen = new TreeMap<>();

    LocalTenant tenant;

    private final LocalTenant unbroken;
    private final Random random;
    private final Map<Long, String> idsByModelId = new HashMap<>();
    private final Map<Identifier, Long> seenTimes = new HashMap<>();
    private final Set<String> idsGiven = new TreeSet<>();

    ModelComparison(Keys keys, Memory memory, Random random) {
        this.random = random;
        tenant = new LocalTenant(keys, memory);
        unbroken = new LocalTenant(keys, memory);
    }

    void setPolicy(io.idgraph.testkit.model.Policy policy) {
        Map<String, Integer> limits = new HashMap<>();
        tenant.home.policy().limits().keySet().forEach(type -> limits.put(type, null));
        limits.putAll(policy.limits());
        List<String> weakTypes = List.copyOf(new TreeSet<>(policy.weakTypes()));
        var change = new PolicyChange(policy.maxProfileSize(), limits, weakTypes, policy.autoRepair(), null, null);
        change(change.withAliasTypes(List.copyOf(new TreeSet<>(policy.aliasTypes())))
                .withEmails(policy.confirmEmails(), policy.hashedEmails())
                .withWeakJoins(WeakJoins.valueOf(policy.weakJoins().name())));
        model.apply(tenant.home.position(), policy);
    }

    private void change(PolicyChange change) {
        assertThat(tenant.home.changePolicy(change)).isTrue();
        unbroken.home.changePolicy(change);
    }

    private Identifier identifier(String text) {
        return model.policy().hashedEmails() ? LocalTenant.identifier(text) : Identifier.of(text);
    }

    void apply(List<Event> events) {
        EventBatch batch = pack(events);
        ByteWriter changes = new ByteWriter();
        for (int done = 0; done < events.size(); ) {
            Decided step = Rules.decide(tenant.home, tenant.slice, batch, done, 1L << random.nextInt(10));
            changes.raw(step.changes());
            List<Change> decoded = Changes.decode(tenant.keys, step.changes());
            requireLastPositions(step, decoded);
            for (int i = 0; i < step.eventCount(); i++) {
                compareEvent(events.get(done++), step.outcomes(), i, decoded);
            }
        }
        if (hasTwins()) {
            seen.merge("TWINS", 1, Integer::sum);
        }
        assertThat(changes.toBytes())
                .isEqualTo(Rules.decideWithoutPlainLinks(unbroken.home, unbroken.slice, batch)
                        .changes());
    }

    /** The history files them under these, unread. */
    private static void requireLastPositions(Decided step, List<Change> changes) {
        if (!changes.isEmpty()) {
            assertThat(step.lastChangeAt()).isEqualTo(changes.getLast().position());
        }
        for (var rows = new ByteReader(step.effects()); rows.hasMore(); ) {
            assertThat(Effects.skipRow(rows) == step.lastEffectAt()).isEqualTo(!rows.hasMore());
        }
    }

    void applyRepairsOfModel() {
        for (List<Event> step = model.nextRepairs(); !step.isEmpty(); step = model.nextRepairs()) {
            apply(step);
        }
    }

    /** Lets each side repair by itself, and returns the entries, which must be the same. */
    List<Event> repair() {
        long position = tenant.home.position();
        List<String> made = tenant.repair().stream()
                .map(event -> event.op() + " " + sorted(event.identifiers()))
                .toList();
        unbroken.repair();
        List<Event> expected = new ArrayList<>();
        for (List<Event> step = model.nextRepairs(); !step.isEmpty(); step = model.nextRepairs()) {
            for (Event entry : step) {
                model.apply(++position, entry);
                expected.add(entry);
            }
        }
        assertThat(made)
                .as("repair after %d", position - expected.size())
                .isEqualTo(expected.stream()
                        .map(event -> event.op() + " " + sorted(event.identifiers()))
                        .toList());
        if (!made.isEmpty()) {
            learnIdsOfRepair();
        }
        return expected;
    }

    private void learnIdsOfRepair() {
        tenant.export().forEach(profile -> learnId(profile.members().getFirst(), profile.id()));
    }

    void moveGiantLine(int size) {
        List.of(tenant, unbroken).forEach(each -> each.home.giantLine().moveTo(size));
    }

    /** Whether two profiles share a record. */
    private boolean hasTwins() {
        return tenant.home.counts().profiles()
                > tenant.slice.size(Table.PROFILES) + tenant.home.giants().size(Table.PROFILES);
    }

    void restart() {
        LocalTenant restored = tenant.restoredCopy();
        tenant.close();
        tenant = restored;
    }

    void compareState() {
        assertThat(tenant.state()).isEqualTo(unbroken.state());
        assertThat(tenant.home.counts())
                .isEqualTo(new Counts(
                        model.identifierCount(),
                        model.profiles().size(),
                        model.heldPairs().size()));
        assertThat(sorted(tenant.export().stream().map(this::describe).toList()))
                .isEqualTo(sorted(model.profiles().stream().map(this::describe).toList()));
        assertThat(describe(tenant.held(null, 1 + random.nextInt(50)))).isEqualTo(describe(model.heldPairs()));
        assertThat(tenant.read(reads -> reads.blocked(null, 1000)).blocked().stream()
                        .map(Identifier::toString)
                        .collect(toSet()))
                .isEqualTo(Stream.concat(
                                model.blocked().stream(),
                                model.blockedAndErased().stream()
                                        .map(text -> Fingerprint.of(tenant.keys, identifier(text))
                                                .toString()))
                        .collect(toSet()));
        seenTimes.forEach(
                (identifier, ts) -> assertThat(tenant.seen(identifier)).isEqualTo(ts));
        idsByModelId.forEach((number, id) -> {
            ProfileAnswer answer = tenant.read(reads -> reads.profile(id, false));
            if (model.profile(number) == null) {
                assertThat(answer).as("%s is gone", id).isEqualTo(new ProfileAnswer(answer.asOf(), null, null, true));
                return;
            }
            long leadsTo = model.profile(number).id();
            assertThat(answer.profile().id()).isEqualTo(idsByModelId.get(leadsTo));
            assertThat(answer.redirectedFrom()).isEqualTo(leadsTo == number ? null : id);
        });
    }

    void compareReads(String one, String other) {
        List<Identifier> asked = List.of(identifier(one), identifier(other), identifier(one));
        assertThat(WholeResolution.resolve(tenant.home, tenant.slice, new ProfileIds(tenant.keys), asked))
                .isEqualTo(tenant.read(reads -> reads.resolve(asked, false)));
        assertThat(describe(tenant.read(reads -> reads.resolve(asked, true))
                        .profiles()
                        .getFirst()))
                .isEqualTo(describe(model.resolve(one)));

        Map<Pair, io.idgraph.testkit.model.HoldReason> held = new HashMap<>(model.heldPairs());
        held.keySet()
                .removeIf(pair -> !pair.stronger().equals(model.shown(one))
                        && !pair.weaker().equals(model.shown(one)));
        assertThat(describe(tenant.held(identifier(one), 3))).isEqualTo(describe(held));

        compareSubject(one);
        Explanation why = tenant.read(reads -> reads.explain(identifier(one), identifier(other)));
        assertThat(
                        why.path() == null
                                ? OptionalInt.empty()
                                : OptionalInt.of(why.links().size()))
                .isEqualTo(model.distance(one, other));
        if (why.path() != null) {
            assertThat(List.of(why.path().getFirst(), why.path().getLast()))
                    .map(Identifier::toString)
                    .containsExactly(model.shown(one), model.shown(other));
        }
        assertThat(why.links())
                .allMatch(link ->
                        model.isLinked(Pair.of(link.a().toString(), link.b().toString())));
    }

    private void compareSubject(String text) {
        Subject subject = tenant.read(reads -> reads.subject(identifier(text)));
        Profile profile = model.resolve(text);
        Set<String> members = profile == null ? Set.of() : Set.copyOf(profile.members());
        Map<Pair, io.idgraph.testkit.model.HoldReason> held = new HashMap<>(model.heldPairs());
        held.keySet().removeIf(pair -> !members.contains(pair.stronger()) && !members.contains(pair.weaker()));
        assertThat(describe(subject.profile())).isEqualTo(describe(profile));
        assertThat(describe(subject.held().stream().map(Hold::pair).toList())).isEqualTo(describe(held));
        assertThat(!subject.blocked().isEmpty())
                .isEqualTo(Stream.concat(model.blocked().stream(), model.blockedAndErased().stream())
                        .map(model::shown)
                        .anyMatch(model.shown(text)::equals));
    }

    /** Conceals the retracted pairs, after which no checkpoint may have any of these that is erased. */
    void requireNoRemains(Collection<String> identifiers) {
        List.of(tenant, unbroken).forEach(LocalTenant::conceal);
        assertThat(tenant.remainsOf(identifiers.stream().filter(model::isErased).toList()))
                .isEmpty();
    }

    void close() {
        tenant.close();
        unbroken.close();
    }

    private void compareEvent(Event event, Outcomes outcomes, int i, List<Change> changesOfStep) {
        long position = outcomes.position(i);
        Outcome expected = model.apply(position, event);
        assertThat(outcomes.status(i) + " " + describe(outcomes.held(i)) + outcomes.stillConnected(i))
                .as("%s at %d", event, position)
                .isEqualTo(expected.status() + " " + describe(expected.held()) + expected.stillConnected());
        assertThat(outcomes.leftOut(i))
                .as("left out of %s at %d", event, position)
                .containsExactlyInAnyOrderElementsOf(
                        expected.ignored().stream().map(this::identifier).toList());
        note(outcomes.status(i));
        boolean sees = event.op().name().matches("LINK|RELEASE")
                && outcomes.status(i) != Status.DUPLICATE
                && outcomes.status(i) != Status.ERASED
                && outcomes.status(i) != Status.ALIASES_ALONE;
        if (sees && model.policy().hashedEmails()) {
            long ts = Math.clamp(event.ts(), 1 - SEEN_TIMES_END, SEEN_TIMES_END - 1);
            event.identifiers().stream()
                    .filter(text -> !expected.ignored().contains(text)
                            && !model.policy().aliasTypes().contains(text.substring(0, text.indexOf(':')))
                            && model.resolve(text) != null
                            && !model.isBelowFloor(text, event.ts()))
                    .forEach(text -> seenTimes.merge(identifier(text).canonical(), ts, Math::max));
        }
        outcomes.held(i).forEach(pair -> note(pair.reason()));

        List<Change> changes = changesOfStep.stream()
                .filter(change -> change.position() == position)
                .toList();
        changes.forEach(change -> note(change.kind()));
        changes.forEach(change -> change.removed().forEach(_ -> seen.merge("RESPELT", 1, Integer::sum)));
        if (!sees) {
            changes.forEach(change -> change.removed().forEach(each -> seenTimes.remove(each.canonical())));
        }
        Erasure erasure = Objects.requireNonNullElse(outcomes.erasure(i), new Erasure(0, List.of(), false));
        assertThat(erasure.removed() + " " + sorted(erasure.heldPartners()))
                .as("%s at %d", event, position)
                .isEqualTo(expected.removed() + " " + sorted(expected.heldPartners()));
        erasure.heldPartners().forEach(_ -> seen.merge("HELD_PARTNER", 1, Integer::sum));
        changes.forEach(change -> change.moved().forEach(this::learnId));
        assertThat(sorted(changes.stream().map(ModelComparison::describe).toList()))
                .as("changes of %s at %d", event, position)
                .isEqualTo(
                        sorted(model.lastChanges().stream().map(this::describe).toList()));
    }

    /** IDs need only match the model's up to a renaming, which must be one to one. */
    private void learnId(Identifier member, String id) {
        if (idsByModelId.putIfAbsent(model.resolve(member.toString()).id(), id) == null) {
            assertThat(idsGiven.add(id)).as("%s is new", id).isTrue();
        }
    }

    private void note(Enum<?> value) {
        seen.merge(value.name(), 1, Integer::sum);
    }

    private String describe(ProfileView profile) {
        return profile == null ? "unknown" : profile.id() + "@" + profile.version() + sorted(profile.members());
    }

    private String describe(Profile profile) {
        return profile == null
                ? "unknown"
                : idsByModelId.get(profile.id()) + "@" + profile.version() + sorted(profile.members());
    }

    private static String describe(Change change) {
        return change.kind() + " " + sorted(change.from()) + sorted(change.to())
                + sorted(change.moved().entrySet()) + sorted(change.removed());
    }

    private String describe(io.idgraph.testkit.model.Change<Long> change) {
        Map<String, String> moved = change.moved().entrySet().stream()
                .collect(toMap(Map.Entry::getKey, entry -> String.valueOf(idsByModelId.get(entry.getValue()))));
        return change.kind() + " "
                + sorted(change.from().stream().map(idsByModelId::get).toList())
                + sorted(change.to().stream().map(idsByModelId::get).toList()) + sorted(moved.entrySet())
                + sorted(change.removed());
    }

    private static List<String> describe(List<HeldPair> held) {
        return sorted(held.stream()
                .map(pair -> pair.a() + " " + pair.b() + " " + pair.reason())
                .toList());
    }

    private static List<String> describe(Map<Pair, io.idgraph.testkit.model.HoldReason> held) {
        return sorted(held.entrySet().stream()
                .map(pair -> pair.getKey().stronger() + " " + pair.getKey().weaker() + " " + pair.getValue())
                .toList());
    }

    private static List<String> sorted(Collection<?> items) {
        return items.stream().map(String::valueOf).sorted().toList();
    }

    private EventBatch pack(List<Event> events) {
        EventBatch.Builder batch = new EventBatch.Builder();
        for (Event event : events) {
            List<Identifier> identifiers =
                    event.identifiers().stream().map(this::identifier).toList();
            int flags = (event.confirmed() ? Flags.CONFIRMED : 0)
                    | (event.onlyNamed() ? Flags.ONLY_NAMED : 0)
                    | (event.suppress() ? Flags.SUPPRESS : 0);
            batch.add(new io.idgraph.graph.event.Event(
                    Op.valueOf(event.op().name()), event.id(), event.ts(), identifiers, flags));
        }
        return batch.build();
    }
}

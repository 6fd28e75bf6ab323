package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.model.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's people, who share nothing, for runs in which losses take writes back. It checks that no position or profile
 * ID is ever given to two of them, and that those who are left after a loss are a prefix of one of the tenant's pasts.
 */
public final class Register {
    private static final int PEOPLE_PER_CALL = 1_000;
    private static final Normalisation SPELLING = new Normalisation(null, true);

    /** Until its commit is known everywhere, a loss may keep a write and give it another ID. */
    private static final long SETTLING_MILLIS = 2_000;

    /**
     * What a loss must leave.
     *
     * @param ids of those who must keep theirs
     */
    public record Memory(Set<String> people, Map<String, String> ids) {
        public static final Memory NONE = new Memory(Set.of(), Map.of());
    }

    private final World world;
    private final Observer observer;
    private final String name;
    private final Map<String, String> owners = new HashMap<>();
    private final Map<String, Long> acknowledgedAt = new LinkedHashMap<>();
    private final Map<String, String> ids = new HashMap<>();
    private final List<List<String>> pasts = new ArrayList<>();

    /** By position. During a loss it has only those saved since. */
    private final SortedMap<Long, String> saved = new TreeMap<>();

    private final Map<String, Long> positions = new HashMap<>();
    private Memory certain = Memory.NONE;
    private int people;

    public Register(World world, Observer observer, String name) {
        this.world = world;
        this.observer = observer;
        this.name = name;
    }

    public String name() {
        return name;
    }

    /** Saves somebody new through one node, and looks for them through another. The future says if both answered. */
    public CompletableFuture<Boolean> addPerson(SimulatedNode writer, SimulatedNode reader) {
        String person = newPerson();
        return save(writer, List.of(), person, _ -> {})
                .thenCompose(isSaved ->
                        isSaved ? find(reader, List.of(person), _ -> {}) : CompletableFuture.completedFuture(false));
    }

    public CompletableFuture<Boolean> audit(SimulatedNode via) {
        return find(via, List.copyOf(saved.values()), _ -> {});
    }

    public Memory remember() {
        Map<String, String> settled = new HashMap<>(ids);
        settled.keySet()
                .removeIf(person ->
                        acknowledgedAt.getOrDefault(person, Long.MAX_VALUE) > world.millis() - SETTLING_MILLIS);
        Set<String> all = Set.copyOf(saved.values());
        settled.keySet().retainAll(all);
        return new Memory(all, settled);
    }

    /** To be called once no answer from before the loss can still arrive. */
    public void expectLoss(Memory left) {
        pasts.add(List.copyOf(saved.values()));
        saved.clear();
        ids.clear();
        certain = left;
    }

    /** A home that outlived the loss of a slice took writes until the census, and a recovery with a loss may drop those too. */
    public void extendLoss() {
        pasts.add(
                Stream.concat(pasts.getLast().stream(), saved.values().stream()).toList());
        saved.clear();
        ids.clear();
    }

    /** For a tenant that the loss should not have touched, or of which nothing need be left. */
    public void expectInstead(Memory left) {
        certain = left;
    }

    /** Ends the loss, if the node answers: finds who is left, and judges that. */
    public CompletableFuture<Boolean> takeStock(SimulatedNode via) {
        Map<String, String> left = new HashMap<>();
        List<String> earlier = pasts.stream().flatMap(List::stream).distinct().toList();
        return find(via, earlier, found -> found.forEach((person, profile) -> left.put(person, profile.id())))
                .thenApply(isAnswered -> {
                    if (isAnswered) {
                        judge(left);
                    }
                    return isAnswered;
                });
    }

    private void judge(Map<String, String> left) {
        certain.people().stream()
                .filter(person -> !left.containsKey(person))
                .min(Comparator.naturalOrder())
                .ifPresent(person -> fail(person + " was acknowledged well before the loss, and is missing"));
        certain.ids().forEach((person, id) -> {
            if (!id.equals(left.getOrDefault(person, id))) {
                fail(person + " had the ID " + id + " before the loss, and now has " + left.get(person));
            }
        });
        if (pasts.stream()
                .noneMatch(past ->
                        past.size() >= left.size() && left.keySet().containsAll(past.subList(0, left.size())))) {
            fail("the " + left.size() + " people who are left are no prefix of any log that it has had");
        }
        left.keySet().forEach(person -> saved.put(Objects.requireNonNull(positions.get(person)), person));
        observer.count(
                "people lost in a loss",
                pasts.getLast().stream()
                        .filter(person -> !left.containsKey(person))
                        .count());
    }

    String newPerson() {
        return "login:person-" + people++;
    }

    /** The person comes last in the batch. */
    CompletableFuture<Boolean> save(
            SimulatedNode writer, List<Event> before, String person, Consumer<Outcomes> onAnswer) {
        var batch = Translation.batch(
                Stream.concat(before.stream(), Stream.of(Event.link(world.millis(), person)))
                        .toList(),
                writer.machine().wallMillis(),
                SPELLING);
        return call(writer, (service, entry) -> service.write(entry, SPELLING.code(), batch), outcomes -> {
            long position = outcomes.position(before.size());
            observer.count("events acknowledged", batch.count());
            observer.trace(() -> name + " has " + person + " at " + position + " via " + writer.name());
            give("position " + position, person);
            saved.put(position, person);
            positions.put(person, position);
            acknowledgedAt.put(person, world.millis());
            onAnswer.accept(outcomes);
        });
    }

    /** The consumer gets those who were found, a page at a time. */
    CompletableFuture<Boolean> find(
            SimulatedNode via, List<String> sought, Consumer<Map<String, ProfileView>> onFound) {
        if (sought.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        List<String> page = sought.subList(0, Math.min(sought.size(), PEOPLE_PER_CALL));
        return call(
                        via,
                        (service, entry) -> service.resolve(
                                entry, Translation.identifiers(page, SPELLING), false, IdentityService.LATEST),
                        found -> onFound.accept(check(via, page, found)))
                .thenCompose(isAnswered -> isAnswered
                        ? find(via, sought.subList(page.size(), sought.size()), onFound)
                        : CompletableFuture.completedFuture(false));
    }

    private Map<String, ProfileView> check(SimulatedNode via, List<String> sought, Resolution found) {
        observer.count("reads checked", 1);
        Map<String, ProfileView> profiles = new HashMap<>();
        for (int i = 0; i < sought.size(); i++) {
            String person = sought.get(i);
            ProfileView profile = found.profiles().get(i);
            if (profile != null) {
                profiles.put(person, profile);
                give("ID " + profile.id(), person);
                if (!profile.id().equals(ids.computeIfAbsent(person, _ -> profile.id()))) {
                    fail(person + " has changed IDs, though nothing was lost");
                }
            } else if (person.equals(saved.get(positions.getOrDefault(person, 0L)))) {
                fail(person + " was acknowledged, and is missing through " + via.name());
            }
        }
        return profiles;
    }

    private void give(String what, String person) {
        String owner = owners.computeIfAbsent(what, _ -> person);
        if (!owner.equals(person)) {
            fail(what + " was given to " + owner + " and to " + person);
        }
    }

    void fail(String what) {
        observer.fail("a promise was broken: " + name + ", " + what, null);
    }

    <R extends @Nullable Object> CompletableFuture<Boolean> call(
            SimulatedNode via,
            BiFunction<IdentityService, TenantEntry, CompletableFuture<R>> request,
            Consumer<R> onAnswer) {
        return via.call("a call of " + name, node -> Tenant.withEntry(name, node.service(), request))
                .handle((answer, thrown) -> {
                    if (thrown == null) {
                        onAnswer.accept(answer);
                    } else {
                        observer.trace(() -> name + " fails via " + via.name() + ": " + thrown.getMessage());
                    }
                    return thrown == null;
                });
    }
}

package io.idgraph.simulator.traffic;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * A tenant of people who share nothing, for runs in which restores take writes back. It checks that no position or
 * profile ID is ever given to two of them, and that nobody is missing who was not lost in a restore.
 */
public final class Register {
    private static final int AUDIT_PEOPLE_MAX = 1_000;

    private final World world;
    private final Observer observer;
    private final String name;
    private final Map<String, String> owners = new HashMap<>();
    private final Set<String> saved = new TreeSet<>();
    private int people;

    public Register(World world, Observer observer, String name) {
        this.world = world;
        this.observer = observer;
        this.name = name;
    }

    /** Each future here says whether the call was answered. */
    public CompletableFuture<Boolean> create(SimulatedNode via) {
        var change = Translation.change(Policy.DEFAULT, 1);
        return via.call("put", node -> node.service().putTenant(name, change)).handle((_, thrown) -> thrown == null);
    }

    /** Saves somebody new through one node, and looks for them through another. */
    public CompletableFuture<Boolean> addPerson(SimulatedNode writer, SimulatedNode reader) {
        String person = "login:person-" + people++;
        var batch = Translation.batch(
                List.of(Event.link(world.millis(), person)), writer.machine().wallMillis());
        return call(writer, (service, entry) -> service.write(entry, "", batch), outcomes -> {
                    observer.count("events acknowledged", 1);
                    observer.trace(
                            () -> name + " has " + person + " at " + outcomes.position(0) + " via " + writer.name());
                    give("position " + outcomes.position(0), person);
                    saved.add(person);
                })
                .thenCompose(
                        isSaved -> isSaved ? find(reader, List.of(person)) : CompletableFuture.completedFuture(false));
    }

    public CompletableFuture<Boolean> audit(SimulatedNode via) {
        return find(via, saved.stream().limit(AUDIT_PEOPLE_MAX).toList());
    }

    public Set<String> saved() {
        return Set.copyOf(saved);
    }

    public void expectOnly(Set<String> survivors) {
        saved.clear();
        saved.addAll(survivors);
    }

    private CompletableFuture<Boolean> find(SimulatedNode via, List<String> sought) {
        return call(
                via,
                (service, entry) ->
                        service.resolve(entry, Translation.identifiers(sought), false, IdentityService.LATEST),
                found -> check(via, sought, found));
    }

    private void check(SimulatedNode via, List<String> sought, Resolution found) {
        observer.count("reads checked", 1);
        for (int i = 0; i < sought.size(); i++) {
            ProfileView profile = found.profiles().get(i);
            if (profile != null) {
                give("ID " + profile.id(), sought.get(i));
            } else if (saved.contains(sought.get(i))) {
                fail(sought.get(i) + " was acknowledged, and is missing through " + via.name());
            }
        }
    }

    private void give(String what, String person) {
        String owner = owners.computeIfAbsent(what, _ -> person);
        if (!owner.equals(person)) {
            fail(what + " was given to " + owner + " and to " + person);
        }
    }

    private void fail(String what) {
        observer.fail("a promise was broken: " + name + ", " + what, null);
    }

    private <R> CompletableFuture<Boolean> call(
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

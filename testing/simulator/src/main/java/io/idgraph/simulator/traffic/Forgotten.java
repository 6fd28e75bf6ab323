package io.idgraph.simulator.traffic;

import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.testkit.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** People of a {@link Register}'s tenant who are saved in one round and erased in the next, so that backups have them. */
public final class Forgotten {
    private final Observer observer;
    private final Register register;
    private final List<String> erased = new ArrayList<>();
    private String next;

    public Forgotten(Observer observer, Register register) {
        this.observer = observer;
        this.register = register;
        next = register.newPerson();
    }

    /** The consumer gets the erasure's position. Each future here says whether the call was answered. */
    public CompletableFuture<Boolean> eraseOneAndAddOne(SimulatedNode via, LongConsumer onAnswer) {
        String leaver = next;
        String newcomer = register.newPerson();
        List<Event> events = List.of(
                visitOf(leaver), Event.erase("for " + newcomer, 1, List.of(leaver), false, false), visitOf(newcomer));
        return register.save(via, events, register.newPerson(), outcomes -> {
            erased.add(leaver);
            next = newcomer;
            onAnswer.accept(outcomes.position(1));
        });
    }

    /** Nobody who was erased may be there, even after a redelivery. */
    public CompletableFuture<Boolean> audit(SimulatedNode via) {
        List<String> theirs = erased.stream()
                .flatMap(person -> visitOf(person).identifiers().stream())
                .toList();
        return register.save(
                        via, theirs.stream().map(each -> Event.link(2, each)).toList(), register.newPerson(), _ -> {})
                .thenCompose(isSaved -> !isSaved
                        ? CompletableFuture.completedFuture(false)
                        : register.find(via, theirs, found -> {
                            observer.count("erased people looked for", erased.size());
                            if (!found.isEmpty()) {
                                register.fail(found.keySet() + " came back from an erasure");
                            }
                        }));
    }

    /** Without an archive, a loss may take erasures back like any other event. */
    public void excuseAll() {
        erased.clear();
    }

    private static Event visitOf(String person) {
        return Event.link(2, person, person.replace("login:", "cookie:"));
    }
}

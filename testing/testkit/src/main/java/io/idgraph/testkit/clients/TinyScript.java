package io.idgraph.testkit.clients;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.WeakJoins;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/** Small requests of every op over two dozen identifiers, under changing policies. */
public record TinyScript(long seed, long millisPerTick) implements Script {
    private static final int IDENTIFIERS = 24;
    private static final int REQUEST_EVENTS_MAX = 12;

    public TinyScript(long seed) {
        this(seed, TinyWorld.MILLIS_PER_TICK);
    }

    /** Lowering the cap under a dense profile is what brings up {@code edge_limit}. */
    @Override
    public List<Policy> policies() {
        return List.of(
                TinyWorld.POLICY,
                new Policy(12, Map.of("login", 2), Set.of("device"), true).withWeakJoins(WeakJoins.FIRST),
                new Policy(12, TinyWorld.POLICY.limits(), TinyWorld.POLICY.weakTypes(), true)
                        .withWeakJoins(WeakJoins.FIRST),
                TinyWorld.POLICY.withWeakJoins(WeakJoins.ANY),
                TinyWorld.POLICY.withWeakJoins(WeakJoins.NONE),
                Policy.cappedAt(IDENTIFIERS),
                Policy.cappedAt(2));
    }

    @Override
    public Part partOf(int client) {
        var world = new TinyWorld(seed, client, IDENTIFIERS, millisPerTick);
        var random = new SplittableRandom(seed + client);
        return new Part() {
            @Override
            public List<Event> events(long position) {
                world.catchUpTo(position);
                return world.next(1 + random.nextInt(REQUEST_EVENTS_MAX));
            }

            @Override
            public String identifier() {
                return world.identifier();
            }
        };
    }
}

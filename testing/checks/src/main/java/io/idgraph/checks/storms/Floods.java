package io.idgraph.checks.storms;

import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.traffic.Flood;
import io.idgraph.testkit.traffic.Hubs;
import java.io.IOException;

/** Giant components that the cap must prevent. */
final class Floods {
    /** A blob holds fewer pairs than a hub, and its profiles all grow to the cap, so less of it says as much. */
    private static final int HUB_TO_BLOB = 2;

    private Floods() {}

    static void atHub(Scene scene) throws IOException {
        play(scene, Flood.atHub(scene.tenant(), scene.strength().flood(), Hubs.Kind.KIOSK.hub(0)));
    }

    static void withoutHub(Scene scene) throws IOException {
        play(scene, Flood.withoutHub(scene.tenant(), scene.strength().flood() / HUB_TO_BLOB));
    }

    static void send(Scene scene, Flood flood) throws IOException {
        Measurement sent = scene.send(flood);
        scene.report(Figure.of("links_with_a_status", sent.events.sum()));
        scene.report(Figure.of("events_per_s", sent.eventsPerSecond()));
        scene.report(Figure.atMost("unanswered_requests", sent.failedAttempts.sum(), 0));
    }

    private static void play(Scene scene, Flood flood) throws IOException {
        scene.rage(() -> send(scene, flood));
        Model model = scene.record().verify();
        int largest = model.profiles().stream()
                .mapToInt(profile -> profile.members().size())
                .max()
                .orElse(0);
        scene.report(Figure.atMost("largest_profile", largest, model.policy().maxProfileSize()));
        scene.report(Figure.of("held_pairs", model.heldPairs().size()));
    }
}

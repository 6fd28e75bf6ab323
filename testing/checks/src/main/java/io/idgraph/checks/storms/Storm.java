package io.idgraph.checks.storms;

import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Giant.Shape;
import io.idgraph.testkit.traffic.Hubs;
import java.io.IOException;
import java.util.Locale;

/** The things that can be thrown at a tenant. */
public enum Storm {
    HUB,
    BLOB,
    KIOSK,
    PLACEHOLDER,
    RACES,
    RING,
    CHAIN,
    STARS,
    DENSE,
    SHATTER,
    BATCHES,
    OVERLOAD,
    GREED;

    private static final int LARGEST_CAP = 250_000;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** What each node may use. */
    public int nodeMebibytes() {
        return fillsNodes() ? 1024 : 4096;
    }

    /** If so, each of its tenants needs a new cluster. */
    public boolean fillsNodes() {
        return this == GREED;
    }

    Policy policy() {
        return switch (this) {
            // Without repair the hub is never blocked, and the cap alone must hold.
            case HUB -> Policy.cappedAt(Policy.DEFAULT.maxProfileSize());
            case RING, CHAIN, STARS, DENSE, SHATTER, BATCHES, GREED -> Policy.cappedAt(LARGEST_CAP);
            case BLOB, KIOSK, PLACEHOLDER, RACES, OVERLOAD -> Policy.DEFAULT;
        };
    }

    void play(Scene scene, Servers servers) throws IOException {
        switch (this) {
            case HUB -> Floods.atHub(scene);
            case BLOB -> Floods.withoutHub(scene);
            case KIOSK -> new Repairs(scene, Hubs.Kind.KIOSK).ofHubs();
            case PLACEHOLDER -> new Repairs(scene, Hubs.Kind.PLACEHOLDER).afterFlood();
            case RACES -> new Races(scene).play();
            case RING -> new Cuts(scene, Shape.RING).inHalf();
            case CHAIN -> new Cuts(scene, Shape.CHAIN).inHalf();
            case STARS -> new Cuts(scene, Shape.STARS).inHalf();
            case DENSE -> new Cuts(scene, Shape.DENSE).inHalf();
            case SHATTER -> new Cuts(scene, Shape.STARS).toPieces();
            case BATCHES -> new CutBatches(scene, servers).play();
            case OVERLOAD -> new Overload(scene).play();
            case GREED -> new Greed(scene).play();
        }
    }
}

package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Normalisation;

final class Targets {
    static final Target SHOP = new Target("shop", () -> new Normalisation(null, false));

    private Targets() {}
}

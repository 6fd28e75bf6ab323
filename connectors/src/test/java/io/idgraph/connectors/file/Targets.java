package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Spelling;

final class Targets {
    static final Target SHOP = new Target("shop", () -> new Spelling(null, false));

    private Targets() {}
}

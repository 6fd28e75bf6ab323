package io.idgraph.checks.storms;

import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Nodes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs storms on one cluster, each in a new tenant and beside the same calm neighbours. */
public final class StormRunner {

    /** A storm's figures, and what the checker found in its tenant and the neighbours'. */
    public record Report(List<Figure> figures, Violations violations) {
        public boolean passed() {
            return violations.isEmpty() && figures.stream().allMatch(Figure::isMet);
        }
    }

    private final Api api;
    private final Servers servers;
    private final Strength strength;
    private final long seed;
    private final Neighbours neighbours;

    /** {@code ownNodes} is null for a cluster that was not started for the storms. */
    public StormRunner(Api api, @Nullable Nodes ownNodes, Strength strength, long seed) throws IOException {
        this.api = api;
        this.servers = new Servers(ownNodes);
        this.strength = strength;
        this.seed = seed;
        this.neighbours = new Neighbours(api, strength, seed);
    }

    /** The listener hears of each figure at once, since checking can take longer than the storm. */
    public Report run(Storm storm, int partitions, Consumer<Figure> listener) throws IOException {
        // The nodes have hung up on connections that lay idle through a long check.
        api.close();
        var violations = new Violations();
        var figures = new ArrayList<Figure>();
        String prefix = "%s-%d-on-%d-".formatted(storm, seed, partitions);
        var scene = new Scene(
                api,
                strength,
                prefix,
                seed,
                storm.policy(),
                partitions,
                neighbours,
                violations,
                listener.andThen(figures::add));
        storm.play(scene, servers);
        if (servers.areOwn()) {
            scene.report(
                    Figure.atMost("node_peak_resident_mib", servers.peakResidentBytes() >> 20, storm.nodeMebibytes()));
        }
        return new Report(figures, violations);
    }
}

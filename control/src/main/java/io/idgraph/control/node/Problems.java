package io.idgraph.control.node;

import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers what this node's parts have to tell an operator, and logs each problem when it begins and when it ends. */
public final class Problems {
    private static final Logger LOG = LoggerFactory.getLogger(Problems.class);

    /** They travel in every heartbeat. */
    private static final int REPORTED_PER_KIND_MAX = 8;

    private static final Pattern MEASURE = Pattern.compile("\\d+(\\.\\d+)? ?(ms|s|seconds|minutes|%|[KMG]iB)(?!\\w)");

    private final List<Supplier<List<Problem>>> sources = new ArrayList<>();
    private Map<String, Problem> present = Map.of();

    public void addSource(Supplier<List<Problem>> source) {
        sources.add(source);
    }

    /** All of them, as of the last {@link #poll}. */
    public List<Problem> all() {
        return List.copyOf(present.values());
    }

    /** A few of each kind. */
    public List<Problem> reported() {
        Map<String, Integer> counts = new TreeMap<>();
        List<Problem> few = new ArrayList<>();
        for (Problem problem : present.values()) {
            if (counts.merge(problem.kind(), 1, Integer::sum) <= REPORTED_PER_KIND_MAX) {
                few.add(problem);
            }
        }
        counts.forEach((kind, count) -> {
            if (count > REPORTED_PER_KIND_MAX) {
                few.add(new Problem(
                        kind, (count - REPORTED_PER_KIND_MAX) + " more of this kind are in the node's log"));
            }
        });
        return few;
    }

    void poll() {
        Map<String, Problem> found = new LinkedHashMap<>();
        sources.forEach(source -> source.get().forEach(problem -> found.put(identityOf(problem), problem)));
        found.forEach((identity, problem) -> {
            if (!present.containsKey(identity)) {
                LOG.warn("Problem ({}): {}", problem.kind(), problem.message());
            }
        });
        present.forEach((identity, problem) -> {
            if (!found.containsKey(identity)) {
                LOG.info("No longer a problem ({}): {}", problem.kind(), problem.message());
            }
        });
        present = found;
    }

    /** A problem stays the same one while only a duration or a size in it changes. */
    private static String identityOf(Problem problem) {
        return problem.kind() + MEASURE.matcher(problem.message()).replaceAll("");
    }
}

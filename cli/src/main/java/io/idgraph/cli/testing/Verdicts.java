package io.idgraph.cli.testing;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Replicas;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Prints what the checker found. */
public final class Verdicts {
    private Verdicts() {}

    /** Returns whether every tenant passed, and the replicas are equal. */
    public static boolean show(Map<String, Verdict> verdicts, Api api, Terminal terminal) throws IOException {
        verdicts.forEach((tenant, verdict) -> (tenant + ": " + verdict).lines().forEach(terminal::say));
        List<String> differences = Replicas.differences(api);
        differences.forEach(terminal::say);
        return differences.isEmpty() && verdicts.values().stream().allMatch(Verdict::passed);
    }
}

package io.idgraph.cli.testing;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.testkit.history.Verdict;
import java.util.Map;

/** Prints what the checker found. */
final class Verdicts {
    private Verdicts() {}

    /** Returns whether every tenant passed. */
    static boolean show(Map<String, Verdict> verdicts, Terminal terminal) {
        verdicts.forEach((tenant, verdict) -> (tenant + ": " + verdict).lines().forEach(terminal::say));
        return verdicts.values().stream().allMatch(Verdict::passed);
    }
}

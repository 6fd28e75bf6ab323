package io.idgraph.checks.commands;

import io.idgraph.checks.storms.Storm;
import io.idgraph.checks.storms.StormRunner;
import io.idgraph.checks.storms.Strength;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.cli.testing.CheckoutCommand;
import io.idgraph.cli.testing.Target;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "storms",
        description = {
            "Throw hubs, merge races, split storms, overload and greed at one tenant, while others carry on.",
            "Each storm gets a cluster of its own. Every answer is checked, and every figure is shown as met or missed."
        })
public final class StormsCommand implements CheckoutCommand {
    private static final int MEMBERS_MIN = 4;
    private static final int MEMBERS_MAX = 250_000;

    @Parameters(paramLabel = "STORM", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Storm> storms = List.of(Storm.values());

    @Option(
            names = "--partitions",
            paramLabel = "N",
            split = ",",
            description = "Each storm hits one tenant for each of these. Default: 1,4.")
    private List<Integer> partitions = List.of(1, 4);

    @Option(
            names = "--flood",
            paramLabel = "N",
            description = "Identifiers thrown at a hub. Default: ${DEFAULT-VALUE}.")
    private int flood = Strength.FULL.flood();

    @Option(names = "--members", paramLabel = "N", description = "Of a profile that is cut. Default: ${DEFAULT-VALUE}.")
    private int members = Strength.FULL.members();

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private int seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Mixin
    private Target target = new Target();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (flood < 1 || members < MEMBERS_MIN || members > MEMBERS_MAX) {
            throw new IllegalArgumentException(
                    "flood must be positive, and members from " + MEMBERS_MIN + " to " + MEMBERS_MAX);
        }
        boolean passed = true;
        for (int i = 0; i < storms.size(); i++) {
            Storm storm = storms.get(i);
            target.defaultNodeOption("--memory=" + storm.nodeMebibytes() + "m");
            for (List<Integer> counts :
                    storm.fillsNodes() ? partitions.stream().map(List::of).toList() : List.of(partitions)) {
                long ownSeed = (long) seed + i;
                Target.Test test = (api, _, _) -> run(
                        storm,
                        counts,
                        new StormRunner(api, target.ownNodes(), Strength.FULL.with(flood, members), ownSeed));
                passed &= target.run(terminal, test) == Exit.OK;
            }
        }
        terminal.say(passed ? "passed" : "FAILED");
        return passed ? Exit.OK : Exit.FAILED;
    }

    private boolean run(Storm storm, List<Integer> counts, StormRunner runner) throws IOException {
        boolean passed = true;
        for (int count : counts) {
            double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
            terminal.say("%s, partitions=%d, this machine's load %.1f".formatted(storm, count, load));
            StormRunner.Report report = runner.run(storm, count, figure -> terminal.say("  " + figure));
            ("  " + report.violations()).lines().forEach(terminal::say);
            passed &= report.passed();
        }
        return passed;
    }
}

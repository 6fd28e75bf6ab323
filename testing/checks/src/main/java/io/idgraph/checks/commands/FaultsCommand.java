package io.idgraph.checks.commands;

import io.idgraph.checks.faults.Failover;
import io.idgraph.checks.faults.Fault;
import io.idgraph.checks.faults.FaultRunner;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.cli.testing.CheckoutCommand;
import io.idgraph.cli.testing.ScratchCluster;
import io.idgraph.cli.testing.ScratchOptions;
import io.idgraph.cli.testing.Verdicts;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Switchboard;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "faults",
        description = {
            "Break a cluster under load, and check every promise.",
            "Starts a cluster of its own and inflicts one fault after another, as 'idgraph check' runs. Needs Linux."
        })
public final class FaultsCommand implements CheckoutCommand {
    private static final List<Integer> PARTITIONS_TIMED = List.of(1, 4);

    @Parameters(paramLabel = "FAULT", description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Fault> faults = List.of(Fault.values());

    @Option(
            names = "--failover",
            description =
                    "Instead, kill and pause a leader at 70%% of peak load, and time the writes and at_least lookups.")
    private boolean failover;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Mixin
    private ScratchOptions scratch = new ScratchOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        terminal.remark("starting " + LocalCluster.FOUNDERS + " nodes, with seed " + seed);
        return scratch.run(LocalCluster.FOUNDERS, terminal, cluster -> {
            boolean passed = failover ? timeFailovers(cluster) : inflictFaults(cluster);
            terminal.say(passed ? "passed" : "FAILED");
            return passed;
        });
    }

    private boolean inflictFaults(ScratchCluster cluster) throws IOException {
        Switchboard network = cluster.behindSwitchboard();
        cluster.varyLoops();
        cluster.growTo(LocalCluster.FOUNDERS);
        try (Api api = cluster.connect()) {
            var runner = new FaultRunner(cluster, network, api, seed, cluster.directory());
            for (Fault fault : faults) {
                terminal.remark("inflicting " + fault);
                if (!Verdicts.show(runner.run(fault), api, terminal)) {
                    return false;
                }
            }
            return true;
        }
    }

    private boolean timeFailovers(ScratchCluster cluster) throws IOException {
        cluster.growTo(LocalCluster.FOUNDERS);
        try (Api api = cluster.connect()) {
            for (int partitions : PARTITIONS_TIMED) {
                var timing = new Failover(cluster, api, seed, partitions);
                for (Failover.Loss loss : Failover.Loss.values()) {
                    String name = loss.name().toLowerCase(Locale.ROOT);
                    terminal.say(name + ", partitions=" + partitions + ": " + timing.measure(loss));
                }
                timing.violations().toString().lines().forEach(terminal::say);
                if (!timing.violations().isEmpty()) {
                    return false;
                }
            }
            return true;
        }
    }
}

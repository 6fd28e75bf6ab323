package io.idgraph.cli.operations;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.Rotation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rotate",
        description = {
            "Change the admin key, the cluster secret or the certificate authority of a running cluster.",
            "Run the steps add, use and drop in turn. After each, copy the directory to every node."
        })
public final class RotateCommand implements Callable<Integer> {
    private enum Step {
        ADD,
        USE,
        DROP
    }

    @Parameters(index = "0", paramLabel = "STEP", description = "add, use or drop.")
    private Step step = Step.ADD;

    @Parameters(index = "1", paramLabel = "DIR", description = "The cluster's credentials.")
    private Path directory = Path.of("");

    @Option(names = "--admin-key", description = "Change the admin key.")
    private boolean adminKey;

    @Option(names = "--cluster-secret", description = "Change the secret by which nodes know each other.")
    private boolean clusterSecret;

    @Option(names = "--authority", description = "Change the certificate authority, and the nodes' certificate.")
    private boolean authority;

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (!adminKey && !clusterSecret && !authority) {
            throw new IllegalArgumentException("name what to change: --admin-key, --cluster-secret or --authority");
        }
        run(authority, new Rotation.OfAuthority(directory));
        run(clusterSecret, new Rotation.OfSecret(directory, ClusterCredentials.CLUSTER_SECRET));
        run(adminKey, new Rotation.OfSecret(directory, ClusterCredentials.ADMIN_KEY));
        terminal.say("Copy " + directory
                + " to every node, without ca.key*. Each loads it within 2 seconds, and logs that.");
        if (step == Step.ADD && authority) {
            terminal.say("Give every client the new ca.crt.");
        }
        if (step == Step.USE && adminKey) {
            terminal.say("Give the new admin.key to whoever needs it.");
        }
        if (step != Step.DROP) {
            terminal.say("Only then run the step '" + (step == Step.ADD ? "use" : "drop") + "'.");
        }
        return Exit.OK;
    }

    private void run(boolean wanted, Rotation rotation) throws IOException {
        if (wanted) {
            switch (step) {
                case ADD -> rotation.add();
                case USE -> rotation.use();
                case DROP -> rotation.drop();
            }
        }
    }
}

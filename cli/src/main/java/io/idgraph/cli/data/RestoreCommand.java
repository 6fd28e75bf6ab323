package io.idgraph.cli.data;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.BackupInfo;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Make a new tenant of a backup, on this cluster or any other.",
            "It needs the cluster's admin key. The tenant appears only once it is whole."
        })
public final class RestoreCommand implements Callable<Integer> {
    private static final Duration RETRY_FOR = Duration.ofMinutes(1);

    @Parameters(arity = "0..1", paramLabel = "FILE", description = "A file that 'backup' wrote.")
    private @Nullable Path file;

    @Option(
            names = {"-t", "--tenant"},
            paramLabel = "NAME",
            defaultValue = "${env:IDGRAPH_TENANT}",
            description = "The new tenant's name. Default: IDGRAPH_TENANT.")
    private @Nullable String name;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Spread it over this many shards. Default: as it was.")
    private @Nullable Integer partitions;

    @Option(names = "--verify", description = "Only check that the file is whole. This needs no cluster.")
    private boolean verify;

    @Option(names = "--abandon", description = "Only free what an interrupted restore of this tenant has left.")
    private boolean abandon;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (abandon == (file != null) || (abandon && verify)) {
            throw new IllegalArgumentException("give either a FILE or --abandon");
        }
        if (file != null && verify) {
            terminal.say(file + " is whole: " + ProgressLines.describe(BackupInfo.verify(file)) + ".");
            return Exit.OK;
        }
        if (name == null) {
            throw new IllegalArgumentException("give the new tenant's name with --tenant");
        }
        Tenant tenant = connection.patientClient(RETRY_FOR, terminal).tenant(name);
        if (file == null) {
            tenant.abandonRestore();
            return Exit.OK;
        }
        BackupInfo info = tenant.restore(file, partitions, new ProgressLines(terminal, name));
        terminal.show(tenant.call(Request.get()));
        terminal.remark("Restored " + name + ": " + ProgressLines.describe(info) + ".");
        terminal.remark("Erasures made since then must be sent again: until they are, the erased people are back.");
        terminal.remark("Keys are not part of a backup. Make new ones with 'idgraph keys create'.");
        return Exit.OK;
    }
}

package io.idgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.data.ChangesAcrossCommand;
import io.idgraph.cli.data.ExportCommand;
import io.idgraph.cli.data.FeedCommands;
import io.idgraph.cli.data.ImportCommand;
import io.idgraph.cli.data.KafkaCommand;
import io.idgraph.cli.data.KafkaSinkCommand;
import io.idgraph.cli.data.RevertCommand;
import io.idgraph.cli.demo.DemoCommand;
import io.idgraph.cli.graph.EraseCommand;
import io.idgraph.cli.graph.EventCommands;
import io.idgraph.cli.graph.KeysCommand;
import io.idgraph.cli.graph.LookupCommands;
import io.idgraph.cli.graph.ResolveAcrossCommand;
import io.idgraph.cli.graph.ReviewCommands;
import io.idgraph.cli.graph.RoutesCommand;
import io.idgraph.cli.graph.SendAcrossCommand;
import io.idgraph.cli.graph.TenantCommand;
import io.idgraph.cli.local.DownCommand;
import io.idgraph.cli.local.UpCommand;
import io.idgraph.cli.operations.AcceptLossCommand;
import io.idgraph.cli.operations.ActivityCommand;
import io.idgraph.cli.operations.AuditCommand;
import io.idgraph.cli.operations.BackupCommand;
import io.idgraph.cli.operations.CensusCommand;
import io.idgraph.cli.operations.CompareCommand;
import io.idgraph.cli.operations.CredentialsCommand;
import io.idgraph.cli.operations.DecommissionCommand;
import io.idgraph.cli.operations.InitCommand;
import io.idgraph.cli.operations.MarkRestoredCommand;
import io.idgraph.cli.operations.NodeCommand;
import io.idgraph.cli.operations.RestoreCommand;
import io.idgraph.cli.operations.RotateCommand;
import io.idgraph.cli.operations.StatusCommand;
import io.idgraph.cli.operations.UpgradeCommand;
import io.idgraph.cli.operations.UsageCommand;
import io.idgraph.cli.operations.VouchCommand;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.testing.BenchCommand;
import io.idgraph.cli.testing.CheckoutCommand;
import io.idgraph.cli.testing.TrainCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code idgraph} command. */
@Command(
        name = "idgraph",
        description = "A distributed identity graph. New here? Try: idgraph demo",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.Version.class,
        usageHelpAutoWidth = true,
        sortOptions = false,
        abbreviateSynopsis = true)
public final class Main {
    private static final char UNDECODABLE = '\uFFFD';

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            TenantCommand.class,
            KeysCommand.class,
            EventCommands.Link.class,
            EventCommands.Unlink.class,
            EventCommands.Release.class,
            EventCommands.Retry.class,
            EventCommands.Block.class,
            EventCommands.Unblock.class,
            EraseCommand.class,
            EventCommands.Unsuppress.class,
            LookupCommands.Resolve.class,
            ResolveAcrossCommand.class,
            SendAcrossCommand.class,
            LookupCommands.ProfileById.class,
            LookupCommands.Explain.class,
            LookupCommands.Subject.class,
            RoutesCommand.class,
            ReviewCommands.Held.class,
            ReviewCommands.Blocked.class,
            ReviewCommands.Hotspots.class,
            ReviewCommands.Refusals.class,
            ImportCommand.class,
            KafkaCommand.class,
            KafkaSinkCommand.class,
            ExportCommand.class,
            FeedCommands.Changes.class,
            ChangesAcrossCommand.class,
            FeedCommands.Log.class,
            RevertCommand.class,
            CredentialsCommand.class,
            RotateCommand.class,
            InitCommand.class,
            NodeCommand.class,
            StatusCommand.class,
            ActivityCommand.class,
            UsageCommand.class,
            AuditCommand.class,
            BackupCommand.class,
            DecommissionCommand.class,
            UpgradeCommand.class,
            CompareCommand.class,
            VouchCommand.class,
            RestoreCommand.class,
            MarkRestoredCommand.class,
            AcceptLossCommand.class,
            CensusCommand.class,
            TrainCommand.class,
            BenchCommand.class);

    private Main() {}

    public static void main(String[] args) {
        // Picocli would load SQL's classes, and search every jar for Groovy's.
        System.setProperty("picocli.converters.excludes", "java\\.sql\\..*");
        System.setProperty("picocli.disable.closures", "true");
        // Not System.out, which would hide a closed pipe or a full disk from checkError.
        PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
        PrintWriter err = new PrintWriter(System.err, true, UTF_8);
        int exitCode = run(out, err, args);
        // System.exit first searches every jar for a logger, which is a sixth of a lookup's cost.
        if (exitCode != Exit.OK
                || Thread.getAllStackTraces().keySet().stream()
                        .anyMatch(thread -> !thread.isDaemon() && !thread.equals(Thread.currentThread()))) {
            System.exit(exitCode);
        }
    }

    /** Runs one command and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... args) {
        // Two values that were garbled alike would be one identifier.
        if (Stream.of(args).anyMatch(argument -> argument.indexOf(UNDECODABLE) >= 0)) {
            err.println("idgraph: an argument is not text in this locale's encoding; is LANG right?");
            err.flush();
            return CommandLine.ExitCode.USAGE;
        }
        int exitCode = commandsFor(args)
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setOverwrittenOptionsAllowed(true)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(Errors::usage)
                .setExecutionExceptionHandler(Errors::failure)
                .execute(args);
        err.flush();
        return out.checkError() && exitCode == Exit.OK ? Exit.FAILED : exitCode;
    }

    /** Reading every command's options would take longer than most commands do. */
    private static CommandLine commandsFor(String... args) {
        var commands = new CommandLine(new Main());
        for (Class<?> command : COMMANDS) {
            if (args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0])) {
                return commands.addSubcommand(command);
            }
        }
        COMMANDS.forEach(commands::addSubcommand);
        ServiceLoader.load(CheckoutCommand.class).forEach(commands::addSubcommand);
        return commands;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"idgraph " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}

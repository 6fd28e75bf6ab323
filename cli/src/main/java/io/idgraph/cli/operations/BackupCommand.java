package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Backups;
import io.idgraph.client.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Back up continuously to a shared directory or to S3, and check the archive.",
        subcommands = {
            BackupCommand.SetArchive.class,
            BackupCommand.Off.class,
            BackupCommand.Now.class,
            BackupCommand.Status.class,
            BackupCommand.Verify.class
        })
public final class BackupCommand {
    /** A relative path is the command's, since the nodes have other working directories. */
    static final class ArchiveUrl implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return text.isEmpty() || text.matches("[\\w+.-]+:.*")
                    ? text
                    : Path.of(text).toAbsolutePath().normalize().toString();
        }
    }

    abstract static class OnBackups implements Callable<Integer> {
        private static final Duration JOB_RETRIES = Duration.ofMinutes(1);
        private static final int CALLS_PER_REMARK = 5;

        @Mixin
        Terminal terminal = new Terminal();

        @Mixin
        Connection connection = new Connection();

        private int calls;

        Backups backups() throws IOException {
            return connection.client().backups();
        }

        Backups patientBackups() throws IOException {
            return connection.patientClient(JOB_RETRIES, terminal).backups();
        }

        void remarkOn(Backups.Progress progress) {
            if (++calls % CALLS_PER_REMARK == 0) {
                terminal.remark(progress.finished() + " of " + progress.tenants() + " tenants");
            }
        }

        int report(Backups.Progress outcome, String reach, String success) {
            outcome.results().forEach(result -> terminal.say(result.tenant() + ": " + reach + " " + result.position()));
            outcome.failures().forEach(terminal::remark);
            if (!outcome.failures().isEmpty()) {
                return Exit.FAILED;
            }
            terminal.say(success);
            return Exit.OK;
        }
    }

    abstract static class Leaving extends OnBackups {
        @Option(
                names = "--abandon",
                description = "Leave the present archive though it is lost, and cannot be marked as left.")
        private boolean abandons;

        @Override
        Backups backups() throws IOException {
            return abandons ? super.backups().abandoning() : super.backups();
        }
    }

    @Command(name = "set", description = "Archive every tenant's snapshots and log from now on.")
    static final class SetArchive extends Leaving {
        @Parameters(
                paramLabel = "URL",
                converter = ArchiveUrl.class,
                description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
        private String url = "";

        @Option(
                names = "--keep",
                paramLabel = "TIME",
                converter = TimeSpan.class,
                description = "How far back a restore must be able to go. Default: as before, or else 7d.")
        private @Nullable Duration keep;

        @Override
        public Integer call() throws IOException {
            Backups.Setting setting = backups().set(url, keep);
            terminal.say(describe(setting.url(), setting.keepSeconds(), setting.cluster()));
            return Exit.OK;
        }
    }

    @Command(name = "off", description = "Stop backing up. The archive stays as it is.")
    static final class Off extends Leaving {
        @Override
        public Integer call() throws IOException {
            backups().turnOff();
            terminal.say("Backups are off.");
            return Exit.OK;
        }
    }

    @Command(name = "now", description = "Take a snapshot of every tenant, or of one.")
    static final class Now extends OnBackups {
        @Option(
                names = {"-t", "--tenant"},
                paramLabel = "NAME",
                description = "Default: all tenants.")
        private @Nullable String tenant;

        @Option(
                names = {"-o", "--output"},
                paramLabel = "URL",
                converter = ArchiveUrl.class,
                description = "A shared directory or s3://BUCKET/PREFIX. Default: the cluster's archive.")
        private @Nullable String url;

        @Override
        public Integer call() throws IOException {
            return report(patientBackups().now(tenant, url, this::remarkOn), "snapshot at position", "Saved.");
        }
    }

    @Command(name = "verify", description = "Read the whole archive, and fail if any of it is missing or damaged.")
    static final class Verify extends OnBackups {
        @Parameters(
                paramLabel = "URL",
                arity = "0..1",
                converter = ArchiveUrl.class,
                description = "Default: the cluster's archive.")
        private @Nullable String url;

        @Override
        public Integer call() throws IOException {
            return report(
                    patientBackups().verify(url, this::remarkOn), "restorable to position", "The archive is sound.");
        }
    }

    @Command(name = "status", description = "Show how much of each tenant is in the archive.")
    static final class Status extends OnBackups {
        @Option(names = "--json", description = "Print the API's answer.")
        private boolean json;

        @Override
        public Integer call() throws IOException {
            if (json) {
                terminal.show(connection.client().call(Request.get("v1", "backup")));
                return Exit.OK;
            }
            Backups.Status status = backups().status();
            switch (status.state()) {
                case "off" -> terminal.say("Backups are off. Turn them on with: idgraph backup set URL");
                case "read_only" ->
                    terminal.say("The cluster was restored, and only reads " + status.url()
                            + ". Turn backups on with: idgraph backup set URL");
                default -> show(status);
            }
            return Exit.OK;
        }

        private void show(Backups.Status status) {
            terminal.say(describe(status.url(), status.keepSeconds(), status.cluster()));
            terminal.say(
                    "Names, keys and revocations are " + (status.keysArchived() ? "archived." : "not archived yet."));
            row("TENANT", "POSITION", "ARCHIVED FROM", "ARCHIVED TO", "LAST SNAPSHOT", "");
            for (Backups.TenantStatus tenant : status.tenants()) {
                Long at = tenant.snapshotAt();
                row(
                        tenant.tenant(),
                        cell(tenant.position()),
                        cell(tenant.archivedFrom()),
                        cell(tenant.archivedTo()),
                        cell(at == null ? null : Instant.ofEpochMilli(at).truncatedTo(ChronoUnit.SECONDS)),
                        Objects.requireNonNullElse(tenant.error(), ""));
            }
        }

        private void row(Object... cells) {
            terminal.say("%-24s %16s %16s %16s  %-20s %s".formatted(cells).stripTrailing());
        }

        private static String cell(@Nullable Object value) {
            return Objects.toString(value, "-");
        }
    }

    private static String describe(@Nullable String url, @Nullable Long keepSeconds, @Nullable String cluster) {
        return "Backing up to " + url + " as cluster " + cluster + ", keeping "
                + TimeSpan.textOf(Objects.requireNonNull(keepSeconds)) + ".";
    }
}

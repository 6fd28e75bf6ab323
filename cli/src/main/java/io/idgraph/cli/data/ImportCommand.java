package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.file.Brands;
import io.idgraph.connectors.file.ColumnChoice;
import io.idgraph.connectors.file.CsvHeader;
import io.idgraph.connectors.file.CsvOptions;
import io.idgraph.connectors.file.CsvRows;
import io.idgraph.connectors.file.FileCheck;
import io.idgraph.connectors.file.ImportSource;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.JsonLines;
import io.idgraph.connectors.file.LoginSample;
import io.idgraph.connectors.file.Rows;
import io.idgraph.connectors.file.SharedValues;
import io.idgraph.connectors.file.StaffLogins;
import io.idgraph.connectors.file.Target;
import io.idgraph.connectors.file.TextFile;
import io.idgraph.connectors.file.Times;
import io.idgraph.connectors.file.ZeroedIds;
import io.idgraph.graph.identifier.Spelling;
import io.idgraph.server.intake.Recipient;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Load a CSV or JSON Lines file.",
            "Each CSV row links its values in the columns that are well known, such as Email or user_id, or named"
                    + " here. A row's time comes from a ts column, and is 0 without one. Importing a file again changes"
                    + " nothing."
        })
public final class ImportCommand extends TenantScoped {
    private static final Duration RETRY_FOR = Duration.ofMinutes(2);

    @Parameters(paramLabel = "FILE", description = "May end in .gz. Give - for standard input.")
    private String file = "";

    @Option(names = "--column", paramLabel = "NAME=TYPE", description = "Read a column as this identifier type, or ts.")
    private Map<String, String> renames = new LinkedHashMap<>();

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "NAME",
            description = "Read these in place of the well-known columns.")
    private Set<String> only = new LinkedHashSet<>();

    @Option(
            names = "--ignore",
            split = ",",
            paramLabel = "NAME",
            description = "Well-known columns to leave out, or a column or JSON field that names no tenant or brand.")
    private Set<String> ignored = new LinkedHashSet<>();

    @Option(
            names = "--accept",
            split = ",",
            paramLabel = "NAME",
            description = "Read these columns, and neither repair nor question their values.")
    private Set<String> accepted = new LinkedHashSet<>();

    @Option(
            names = "--new-emails",
            description = "The file's logins are the tenant's, even if most of them have other emails there.")
    private boolean newEmails;

    @Option(names = "--round-ids", description = "Long numeric IDs are whole, even if most of them end in zeros.")
    private boolean roundIds;

    @Option(names = "--dry-run", description = "Say what would be read, left out and refused, and send nothing.")
    private boolean dryRun;

    @Option(names = "--delimiter", paramLabel = "CHAR", description = "Default: the header's , ; | or tab.")
    private @Nullable Character delimiter;

    @Option(names = "--encoding", paramLabel = "NAME", description = "Such as windows-1252. Default: UTF-8.")
    private Charset encoding = UTF_8;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "Such as 'dd/MM/yyyy HH:mm'. Default: epoch milliseconds or ISO 8601.")
    private @Nullable String timeFormat;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "For times that name none. Default: UTC.")
    private ZoneId timeZone = ZoneOffset.UTC;

    @Option(names = "--format", paramLabel = "FORMAT", description = "JSON events are native (default) or segment.")
    private EventFormat format = EventFormat.NATIVE;

    private @Nullable Spelling spelling;

    @Override
    public Integer call() throws IOException {
        ColumnChoice columns = new ColumnChoice(renames, only, ignored, accepted);
        try (ImportSource source = new ImportSource(file);
                InputStream bytes = source.open()) {
            TextFile text = new TextFile(bytes, encoding);
            boolean isJson = text.looksLikeJson();
            CsvOptions options = new CsvOptions(delimiter, columns, new Times(timeFormat, timeZone));
            Target target = new Target(tenantName, this::spelling);
            if (isJson) {
                check(json(text, target), List.of(), ZeroedIds.inJson());
            } else {
                checkCsv(new CsvRows(text, options, target));
            }
            TextFile whole = new TextFile(source.open(), encoding);
            return isJson
                    ? take(json(whole, target), format)
                    : take(new CsvRows(whole, options, target), EventFormat.NATIVE);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private void checkCsv(CsvRows rows) throws IOException {
        CsvHeader header = rows.header();
        header.describe().forEach(terminal::remark);
        List<FileCheck> checks = new ArrayList<>(List.of(new SharedValues(header), new StaffLogins(header)));
        LoginSample logins = new LoginSample(header, toRead());
        if (!newEmails && logins.hasColumnsToCheck() && hasLoginsToCompare()) {
            checks.add(logins);
        }
        check(rows, checks, ZeroedIds.inCsv(header));
    }

    private boolean hasLoginsToCompare() throws IOException {
        try {
            return toRead().info().identifiers() > 0;
        } catch (IdgraphException e) {
            goOnWithout(e, "The file's logins are not compared with the tenant's");
            return false;
        }
    }

    /** An outage must not change what is sent, so only a dry run goes on after one. */
    private void goOnWithout(IdgraphException failure, String consequence) {
        if (!dryRun && failure.status() != 403 && failure.status() != 404) {
            throw failure;
        }
        terminal.remark(consequence + ": " + failure.getMessage());
    }

    /** A dry run goes on without the cluster, so it waits only as long as it takes to try other nodes. */
    private Tenant toRead() throws IOException {
        return dryRun ? tenant() : patientTenant(RETRY_FOR);
    }

    private void check(Rows rows, List<FileCheck> others, ZeroedIds zeroed) throws IOException {
        List<FileCheck> checks = new ArrayList<>(others);
        checks.add(new Brands(tenantName));
        if (!roundIds) {
            checks.add(zeroed);
        }
        List<String> objections = FileCheck.run(checks, rows);
        if (!objections.isEmpty()) {
            objections.forEach(terminal::remark);
            throw new IOException("nothing was imported, because the file would merge different people");
        }
    }

    private int take(Rows rows, EventFormat eventFormat) throws IOException {
        return dryRun ? rehearse(rows, eventFormat) : load(rows, eventFormat);
    }

    private int rehearse(Rows rows, EventFormat eventFormat) throws IOException {
        ImportReport report = new ImportReport(terminal);
        new DryRun(new Recipient(tenantName, spelling()), eventFormat).run(rows, report);
        return report.rehearsed() ? Exit.OK : Exit.REFUSED;
    }

    private Spelling spelling() {
        if (spelling == null) {
            try {
                JsonNode policy = toRead().call(Request.get());
                spelling = new Spelling(
                        policy.path("phone_region").textValue(),
                        policy.path("hashed_emails").asBoolean());
            } catch (IdgraphException e) {
                goOnWithout(e, "Phones are checked and repaired without the tenant's region, which cannot be read");
                spelling = new Spelling(null, false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return spelling;
    }

    private int load(Rows rows, EventFormat eventFormat) throws IOException {
        ImportReport report = new ImportReport(terminal);
        try (EventWriter writer = patientTenant(RETRY_FOR).writer(eventFormat, EventWriter.DEFAULT_BUFFER_BYTES)) {
            new Importer(writer, report).run(rows);
        } catch (IOException | IdgraphException e) {
            report.stopped();
            if (e instanceof IdgraphException rejected && rejected.status() == 404) {
                throw new IOException(
                        "there is no tenant " + tenantName + ". Make it with: idgraph tenant create " + tenantName, e);
            }
            throw e;
        }
        return report.done() ? Exit.OK : Exit.REFUSED;
    }

    private Rows json(TextFile text, Target target) throws IOException {
        if (!renames.isEmpty() || !only.isEmpty() || !accepted.isEmpty()) {
            throw new IOException("the file is JSON, which has no columns to choose");
        }
        if (timeFormat != null || !timeZone.normalized().equals(ZoneOffset.UTC)) {
            throw new IOException(
                    "--time-zone and --time-format are only for CSV. Give each time in the JSON its offset");
        }
        return new JsonLines(text, format, target, ignored);
    }
}

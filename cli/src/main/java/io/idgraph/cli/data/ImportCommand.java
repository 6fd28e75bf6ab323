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
import io.idgraph.connectors.file.ColumnChoice;
import io.idgraph.connectors.file.CsvOptions;
import io.idgraph.connectors.file.CsvRows;
import io.idgraph.connectors.file.ImportSource;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.JsonLines;
import io.idgraph.connectors.file.LoginSample;
import io.idgraph.connectors.file.Rows;
import io.idgraph.connectors.file.SharedPhones;
import io.idgraph.connectors.file.SharedValues;
import io.idgraph.connectors.file.TextFile;
import io.idgraph.connectors.file.Times;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.Spelling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Iterator;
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

    @Option(names = "--ignore", split = ",", paramLabel = "NAME", description = "Well-known columns to leave out.")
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
    private @Nullable Normaliser normaliser;

    @Override
    public Integer call() throws IOException {
        ColumnChoice columns = new ColumnChoice(renames, only, ignored, accepted);
        try (ImportSource source = new ImportSource(file, columns.namesCustomType());
                InputStream bytes = source.open()) {
            TextFile text = new TextFile(bytes, encoding);
            if (text.looksLikeJson()) {
                return take(json(text), format);
            }
            CsvOptions options = new CsvOptions(delimiter, columns, new Times(timeFormat, timeZone));
            // Each check of a pipe needs a reader of its own, made before the rows are read.
            Iterator<TextFile> beginnings = List.of(text.beginning(), text.beginning(), text.beginning())
                    .iterator();
            CsvRows rows = new CsvRows(text, options);
            rows.header().describe().forEach(terminal::remark);
            SharedValues sharedValues = new SharedValues(rows.header());
            if (sharedValues.hasColumnsToCheck()) {
                refuseIfAny(
                        sharedValues.findIn(source.canBeReadAgain() ? rows : new CsvRows(beginnings.next(), options)));
                rows = fromStart(source, rows, options);
            }
            LoginSample logins = new LoginSample(rows.header());
            if (!newEmails && logins.hasColumnsToCheck()) {
                compare(logins, source.canBeReadAgain() ? rows : new CsvRows(beginnings.next(), options));
                rows = fromStart(source, rows, options);
            }
            SharedPhones phones = new SharedPhones(rows.header(), this::normaliser);
            if (phones.hasColumnsToCheck()) {
                phones.findIn(source.canBeReadAgain() ? rows : new CsvRows(beginnings.next(), options));
                rows = fromStart(source, rows, options);
            }
            return take(phones.leftOutOf(rows), EventFormat.NATIVE);
        }
    }

    private CsvRows fromStart(ImportSource source, CsvRows rows, CsvOptions options) throws IOException {
        return source.canBeReadAgain() ? new CsvRows(new TextFile(source.open(), encoding), options) : rows;
    }

    private void compare(LoginSample logins, Rows rows) throws IOException {
        Tenant tenant = toRead();
        try {
            if (tenant.info().identifiers() > 0) {
                logins.takeFrom(rows);
                refuseIfAny(logins.objectionOf(tenant).stream().toList());
            }
        } catch (IdgraphException e) {
            if (!dryRun && e.status() != 403 && e.status() != 404) {
                throw e;
            }
            terminal.remark("The file's logins are not compared with the tenant's: " + e.getMessage());
        }
    }

    /** A dry run goes on without the cluster, so it waits only as long as it takes to try other nodes. */
    private Tenant toRead() throws IOException {
        return dryRun ? tenant() : patientTenant(RETRY_FOR);
    }

    private void refuseIfAny(List<String> objections) throws IOException {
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
        new DryRun(spelling(), eventFormat).run(rows, report);
        return report.rehearsed() ? Exit.OK : Exit.REFUSED;
    }

    private Spelling spelling() throws IOException {
        if (spelling == null) {
            try {
                JsonNode policy = toRead().call(Request.get());
                spelling = new Spelling(
                        policy.path("phone_region").textValue(),
                        policy.path("hashed_emails").asBoolean());
            } catch (IdgraphException e) {
                terminal.remark(
                        "Phones are judged without a region, since the tenant's cannot be read: " + e.getMessage());
                spelling = new Spelling(null, false);
            }
        }
        return spelling;
    }

    private boolean isValid(String identifier) {
        byte[] text = identifier.getBytes(UTF_8);
        return normaliser().normalise(text, 0, text.length) == null;
    }

    private Normaliser normaliser() {
        try {
            if (normaliser == null) {
                normaliser = Normaliser.of(spelling());
            }
            return normaliser;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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

    private Rows json(TextFile text) throws IOException {
        if (!renames.isEmpty() || !only.isEmpty() || !ignored.isEmpty() || !accepted.isEmpty()) {
            throw new IOException("the file is JSON, which has no columns to choose");
        }
        if (timeFormat != null || !timeZone.normalized().equals(ZoneOffset.UTC)) {
            throw new IOException(
                    "--time-zone and --time-format are only for CSV. Give each time in the JSON its offset");
        }
        return new JsonLines(text, format, this::isValid);
    }
}

package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphException;
import io.idgraph.connectors.file.CsvOptions;
import io.idgraph.connectors.file.CsvRows;
import io.idgraph.connectors.file.ImportSource;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.JsonLines;
import io.idgraph.connectors.file.Rows;
import io.idgraph.connectors.file.SharedValues;
import io.idgraph.connectors.file.TextFile;
import io.idgraph.connectors.file.Times;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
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
            "Each CSV row links its cells, and the column names are the identifier types. A row's time comes from a ts"
                    + " column, and is 0 without one. Importing a file again changes nothing."
        })
public final class ImportCommand extends TenantScoped {
    private static final Duration RETRY_FOR = Duration.ofMinutes(2);

    @Parameters(paramLabel = "FILE", description = "May end in .gz. Give - for standard input.")
    private String file = "";

    @Option(names = "--column", paramLabel = "NAME=TYPE", description = "Read a column as this identifier type, or ts.")
    private Map<String, String> renames = new LinkedHashMap<>();

    @Option(names = "--ignore", split = ",", paramLabel = "NAME", description = "Columns that identify nobody.")
    private Set<String> ignored = new LinkedHashSet<>();

    @Option(
            names = "--accept",
            split = ",",
            paramLabel = "NAME",
            description = "Columns that identify people, even if rows of different people seem to share their values.")
    private Set<String> accepted = new LinkedHashSet<>();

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

    @Override
    public Integer call() throws IOException {
        try (ImportSource source = new ImportSource(file)) {
            TextFile text = new TextFile(source.open(), encoding);
            if (text.looksLikeJson()) {
                source.readOnlyOnce();
                return load(new JsonLines(text), format);
            }
            CsvRows rows = csv(text);
            terminal.remark("Columns, from line " + rows.header().line() + ": "
                    + String.join(", ", rows.header().usedTypes()));
            SharedValues sharedValues = new SharedValues(rows.header(), accepted);
            if (sharedValues.hasColumnsToCheck()) {
                refuseIfAny(sharedValues.findIn(rows));
                rows = csv(new TextFile(source.reopen(), encoding));
            } else {
                source.readOnlyOnce();
            }
            return load(rows, EventFormat.NATIVE);
        }
    }

    private void refuseIfAny(List<String> objections) throws IOException {
        if (!objections.isEmpty()) {
            objections.forEach(terminal::remark);
            throw new IOException("nothing was imported, because the file would merge different people");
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

    private CsvRows csv(TextFile text) throws IOException {
        return new CsvRows(text, new CsvOptions(delimiter, renames, ignored, new Times(timeFormat, timeZone)));
    }
}

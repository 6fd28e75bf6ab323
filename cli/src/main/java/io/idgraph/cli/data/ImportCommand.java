package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.Exit;
import io.idgraph.cli.TenantScoped;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphException;
import io.idgraph.connectors.file.CsvOptions;
import io.idgraph.connectors.file.CsvRows;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.JsonLines;
import io.idgraph.connectors.file.Rows;
import io.idgraph.connectors.file.TextFile;
import io.idgraph.connectors.file.Times;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPInputStream;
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
        try (InputStream bytes = open()) {
            TextFile text = new TextFile(bytes, encoding);
            boolean json = text.looksLikeJson();
            Rows rows = json ? new JsonLines(text) : csv(text);
            return load(rows, json ? format : EventFormat.NATIVE);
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

    private Rows csv(TextFile text) throws IOException {
        CsvRows rows = new CsvRows(text, new CsvOptions(delimiter, renames, ignored, new Times(timeFormat, timeZone)));
        terminal.remark("Columns, from line " + rows.header().line() + ": "
                + String.join(", ", rows.header().usedTypes()));
        for (String type : rows.header().customTypes()) {
            terminal.remark(
                    "Rows with the same " + type + " will be taken for one person. If that is wrong, give --ignore.");
        }
        return rows;
    }

    private InputStream open() throws IOException {
        if (file.equals("-")) {
            return System.in;
        }
        InputStream bytes = Files.newInputStream(Path.of(file));
        return file.endsWith(".gz") ? new GZIPInputStream(bytes, 1 << 16) : bytes;
    }
}

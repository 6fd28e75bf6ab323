package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.EventFormat;
import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.file.AllChecks;
import io.idgraph.connectors.file.ColumnChoice;
import io.idgraph.connectors.file.Fields;
import io.idgraph.connectors.file.FileCheck;
import io.idgraph.connectors.file.Formats;
import io.idgraph.connectors.file.GroupLinks;
import io.idgraph.connectors.file.GroupReport;
import io.idgraph.connectors.file.GroupedRows;
import io.idgraph.connectors.file.Header;
import io.idgraph.connectors.file.IdentifierTable;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.LastRows;
import io.idgraph.connectors.file.PartRows;
import io.idgraph.connectors.file.Sightings;
import io.idgraph.connectors.file.Table;
import io.idgraph.connectors.file.TableOptions;
import io.idgraph.connectors.file.TenantChecks;
import io.idgraph.connectors.file.Times;
import io.idgraph.server.intake.Recipient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Load a CSV, Parquet or JSON Lines file, or a folder of them.",
            "Each row of a table links its values in the columns that are well known, such as Email or user_id, or named"
                    + " here. A row's time comes from a ts column, and is 0 without one. Importing a file again changes"
                    + " nothing."
        })
public final class ImportCommand implements Callable<Integer> {
    private static final Duration RETRY_FOR = Duration.ofMinutes(2);

    /** What the checks may keep of a row, with room to spare. */
    private static final int CHECK_BYTES_PER_ROW = 2_500;

    private static final String PARTIAL =
            "The checks for staff and rounded IDs judge a sample of so many identifiers, and can miss a fault that is in few rows.";

    @Mixin
    private Terminal terminal = new Terminal();

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private GroupingOptions grouping = new GroupingOptions();

    @Option(
            names = {"-t", "--tenant"},
            order = 0,
            paramLabel = "NAME",
            description = "Default: IDGRAPH_TENANT.")
    private @Nullable String tenant;

    @Option(
            names = "--tenant-from",
            order = 1,
            paramLabel = "PLACE",
            description = "Instead, where each row names its tenant: column:NAME in a table, or field[:PATH] in JSON.")
    private @Nullable String tenantFrom;

    @Parameters(paramLabel = "PATH", description = "A file, which may end in .gz, a folder, or - for standard input.")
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
            description =
                    "Read these columns, and neither repair nor question their values. In JSON, do not question these types.")
    private Set<String> accepted = new LinkedHashSet<>();

    @Option(
            names = "--confirmed",
            description = "Each row's emails and phones are its person's own, so link second ones too.")
    private boolean confirmed;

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

    @Override
    public Integer call() throws IOException {
        String place = tenantPlace();
        // A dry run goes on without the cluster, so it waits only as long as it takes to try other nodes.
        var tenants = new ImportTenants(
                () -> dryRun ? connection.client() : connection.patientClient(RETRY_FOR, terminal), terminal, dryRun);
        Set<String> unread = new LinkedHashSet<>(ignored);
        if (place != null) {
            unread.add(place);
        }
        var columns = new ColumnChoice(renames, only, unread, accepted);
        IdentifierTable layout = grouping.layout(columns, dryRun);
        var table = new TableOptions(delimiter, columns, new Times(timeFormat, timeZone), confirmed, layout);
        var formats = new Formats(
                encoding,
                table,
                format,
                whyNotJson(layout != null),
                place,
                name -> tenants.target(tenantOf(name)),
                ignored,
                tenants::remarkOnce);
        try (var parts = new PartRows(formats)) {
            parts.include(file);
            Header header = parts.header();
            var rows = new LastRows(parts);
            if (header != null) {
                header.describe(place).forEach(terminal::remark);
            }
            if (tenant == null) {
                tenants.list();
            }
            if (layout != null) {
                return importGroups(rows, layout, tenants);
            }
            stopAt(check(rows, header == null ? new Fields.InJson(accepted) : header, tenants));
            rows.judge(name -> tenants.destination(tenantOf(name)));
            return send(List.of(rows), header != null, tenants);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private int importGroups(LastRows rows, IdentifierTable layout, ImportTenants tenants) throws IOException {
        String aliasType = grouping.aliasType();
        if (tenant != null) {
            tenants.terms(tenant, aliasType); // A large table takes long to sort.
        }
        try (var groups = new GroupedRows(name -> tenants.terms(tenantOf(name), aliasType), aliasType)) {
            List<String> objections = new ArrayList<>(check(rows, layout, tenants));
            rows.judge(name -> tenants.destination(tenantOf(name)));
            groups.include(new ImportProgress("Sorting", rows, terminal));
            terminal.remark(layout.describeTypes());
            Optional.ofNullable(layout.questionedGroupColumn())
                    .map(groups::objectionsTo)
                    .ifPresent(objections::addAll);
            stopAt(objections);
            try (Writer out = grouping.openReport(file)) {
                List<Table> links = GroupLinks.inStages(groups, name -> tenants.destination(tenantOf(name)), confirmed);
                // What a tenant had must be read before any of the links is there.
                groups.tenants().forEach(name -> tenants.prepareForGroups(tenantOf(name)));
                int exitCode = send(links, true, tenants);
                if (!dryRun) {
                    report(groups, links.getLast(), out, tenants.client());
                }
                return exitCode;
            }
        }
    }

    private void report(GroupedRows groups, Table links, Writer out, IdgraphClient client) throws IOException {
        var progress = new ImportProgress("Comparing", links, terminal);
        var report = new GroupReport(groups, name -> client.tenant(tenantOf(name))::resolveAll, tenant == null, out);
        try {
            terminal.say(report.write(progress::showIfDue) + ImportReport.elapsed());
        } catch (IdgraphException e) {
            if (e.status() != 403 || grouping.hasReport()) {
                throw new IOException(
                        "the rows were sent, but their report failed. It is safe to import them again", e);
            }
            terminal.remark("This key cannot look up what has become of the old profiles.");
        }
    }

    /** The name of the column or field, or null for one tenant. */
    private @Nullable String tenantPlace() {
        if (tenant == null && tenantFrom == null) {
            tenant = System.getenv("IDGRAPH_TENANT");
        }
        if ((tenant == null) == (tenantFrom == null)) {
            throw new IllegalArgumentException("give either --tenant or --tenant-from");
        }
        if (tenant != null && !Tenant.isName(tenant)) {
            throw new IllegalArgumentException("a tenant's name has only lower-case letters, digits, - and _");
        }
        if (tenantFrom == null) {
            return null;
        }
        if (!tenantFrom.matches("field|(column|field):.*\\S.*")) {
            throw new IllegalArgumentException("--tenant-from takes column:NAME or field[:PATH]");
        }
        return tenantFrom.equals("field")
                ? "tenant"
                : tenantFrom.substring(tenantFrom.indexOf(':') + 1).strip();
    }

    private String tenantOf(String namedByRow) {
        return Objects.requireNonNullElse(tenant, namedByRow);
    }

    private List<String> check(Table parts, Fields fields, ImportTenants tenants) throws IOException {
        var rows = new ImportProgress("Checking", parts, terminal);
        rows.rewind();
        try (var sightings = new Sightings()) {
            long rowsKeptMax = Runtime.getRuntime().maxMemory() / CHECK_BYTES_PER_ROW;
            return tenant != null
                    ? FileCheck.run(checksFor(tenant, fields, sightings, tenants), rows)
                    : TenantChecks.run(name -> checksFor(name, fields, sightings, tenants), rows, rowsKeptMax);
        }
    }

    private void stopAt(List<String> objections) throws IOException {
        if (!objections.isEmpty()) {
            objections.forEach(terminal::remark);
            throw new IOException("nothing was imported, because the file would merge different people");
        }
    }

    private List<FileCheck> checksFor(String name, Fields fields, Sightings sightings, ImportTenants tenants) {
        return List.of(new AllChecks(
                name,
                fields,
                sightings,
                newEmails ? null : tenants.knownBefore(name),
                () -> tenants.confirmsEmails(name),
                type -> tenants.joinsPeople(name, type),
                roundIds,
                () -> tenants.remarkOnce(PARTIAL)));
    }

    private int send(List<Table> stages, boolean hasColumns, ImportTenants tenants) throws IOException {
        EventFormat eventFormat = hasColumns ? EventFormat.NATIVE : format;
        return dryRun
                ? rehearse(stages, eventFormat, tenants)
                : load(stages, hasColumns, eventFormat, tenants.client());
    }

    private int rehearse(List<Table> stages, EventFormat eventFormat, ImportTenants tenants) throws IOException {
        ImportReport report = new ImportReport(terminal);
        var run = new DryRun(name -> new Recipient(tenantOf(name), tenants.spelling(tenantOf(name))), eventFormat);
        for (Table rows : stages) {
            run.run(new ImportProgress("Rehearsing", rows, terminal), report);
        }
        return report.rehearsed() ? Exit.OK : Exit.REFUSED;
    }

    private int load(List<Table> stages, boolean hasColumns, EventFormat eventFormat, IdgraphClient client)
            throws IOException {
        ImportReport report = new ImportReport(terminal);
        List<Table> shown = stages.stream()
                .<Table>map(rows -> new ImportProgress("Sending", rows, terminal))
                .toList();
        try {
            if (tenant != null) {
                try (var writer =
                        client.tenant(tenant).pinned().writer(eventFormat, EventWriter.DEFAULT_BUFFER_BYTES)) {
                    Importer.of(writer, report).run(shown);
                }
            } else {
                try (var writer = client.writer(eventFormat, sharedBufferBytes())) {
                    Importer.of(writer, report).run(shown);
                }
            }
        } catch (IOException | IdgraphException e) {
            report.stopped(tenant != null);
            if (tenant != null && e instanceof IdgraphException rejected && rejected.status() == 404) {
                throw new IOException(
                        "there is no tenant " + tenant + ". Make it with: idgraph tenant create " + tenant, e);
            }
            throw e;
        }
        return report.done(hasColumns) ? Exit.OK : Exit.REFUSED;
    }

    /** Each tenant that waits for its quota holds a few megabytes of it. */
    private static int sharedBufferBytes() {
        return (int) Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);
    }

    /** Null unless an option was given that is only for tables. */
    private @Nullable String whyNotJson(boolean isGrouped) {
        if (!renames.isEmpty() || !only.isEmpty() || isGrouped) {
            return "the file is JSON, which has no columns to choose";
        }
        if (confirmed) {
            return "--confirmed is only for CSV and Parquet. In JSON, each event says whether it is confirmed";
        }
        return timeFormat != null || !timeZone.normalized().equals(ZoneOffset.UTC)
                ? "--time-zone and --time-format are only for CSV and Parquet. Give each time in the JSON its offset"
                : null;
    }
}

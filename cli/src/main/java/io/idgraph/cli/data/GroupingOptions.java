package io.idgraph.cli.data;

import io.idgraph.connectors.file.ColumnChoice;
import io.idgraph.connectors.file.IdentifierTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for another system's table of profiles. */
final class GroupingOptions {
    @Option(
            names = "--group-by",
            paramLabel = "COLUMN",
            description = "Each row has one identifier of the old profile that this column names. The options for"
                    + " columns then also take the names of types.")
    private @Nullable String groupColumn;

    @Option(
            names = "--type-column",
            paramLabel = "COLUMN",
            description = "With --group-by: each identifier's type. Without it, values are type:value.")
    private @Nullable String typeColumn;

    @Option(names = "--value-column", paramLabel = "COLUMN", description = "With --group-by: each identifier's value.")
    private @Nullable String valueColumn;

    @Option(
            names = "--alias",
            paramLabel = "TYPE",
            description =
                    "With --group-by: keep each old profile's ID as an alias of this type, which the policy must have.")
    private @Nullable String aliasType;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "With --group-by: list, as CSV, the old profiles that did not arrive whole.")
    private @Nullable Path report;

    /** Null without {@code --group-by}. */
    @Nullable
    IdentifierTable layout(ColumnChoice columns, boolean isDryRun) {
        if (groupColumn == null) {
            if (typeColumn != null || valueColumn != null || aliasType != null || report != null) {
                throw new IllegalArgumentException(
                        "--type-column, --value-column, --alias and --report need --group-by");
            }
            return null;
        }
        if (valueColumn == null) {
            throw new IllegalArgumentException("--group-by needs --value-column, and usually --type-column");
        }
        if (report != null && isDryRun) {
            throw new IllegalArgumentException("--report tells what the rules have done, so a dry run has none");
        }
        return new IdentifierTable(groupColumn, typeColumn, valueColumn, columns);
    }

    @Nullable
    String aliasType() {
        return aliasType == null ? null : aliasType.strip().toLowerCase(Locale.ROOT);
    }

    boolean hasReport() {
        return report != null;
    }

    /** Call it before anything is sent, so that a wrong path costs nothing. */
    Writer openReport(String input) throws IOException {
        if (report == null) {
            return Writer.nullWriter();
        }
        if (report.toAbsolutePath()
                .normalize()
                .startsWith(Path.of(input).toAbsolutePath().normalize())) {
            throw new IllegalArgumentException("--report must lie outside what is imported");
        }
        return Files.newBufferedWriter(report);
    }
}

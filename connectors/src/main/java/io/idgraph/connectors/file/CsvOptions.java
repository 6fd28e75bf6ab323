package io.idgraph.connectors.file;

import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to read a CSV file.
 *
 * @param delimiter null to take the one that the header uses
 * @param renames the identifier type, or {@code ts}, of columns that have another name
 * @param ignored the names of columns to leave out
 */
public record CsvOptions(@Nullable Character delimiter, Map<String, String> renames, Set<String> ignored, Times times) {
    public static final CsvOptions DEFAULT = new CsvOptions(null, Map.of(), Set.of(), new Times(null, ZoneOffset.UTC));
}

package io.idgraph.connectors.file;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of all parts as one table, which can be read several times. One part is open at a time. */
public final class PartRows implements Table, Closeable {

    public interface Format {
        /** Null for a folder's empty part. */
        @Nullable
        Rows rowsOf(ImportSource source, Part part) throws IOException;
    }

    private final Format format;
    private final List<Part> parts = new ArrayList<>();
    private @Nullable Header header;
    private @Nullable ImportSource source;
    private Part current = new Part("", "", Map.of());
    private Rows rows = () -> null;
    private int nextPart;
    private boolean isRewound;

    public PartRows(Format format) {
        this.format = format;
    }

    /** Opens each part of a file or folder, so that a damaged or foreign one is found before anything is sent. */
    public void include(String path) throws IOException {
        for (Part part : Part.allOf(path)) {
            try {
                sourceOf(part).check();
                if (sourceOf(part).isParquet()) {
                    part.requireOutsideLoggedTables();
                }
                Rows opened = format.rowsOf(sourceOf(part), part);
                if (opened != null) {
                    opened.close();
                    include(part, opened instanceof HeadedRows table ? table.header() : null);
                }
            } catch (BadFileException e) {
                throw e.in(part.name());
            }
        }
        if (parts.isEmpty()) {
            throw new IOException("the folder " + path + " has no file with data");
        }
    }

    private void include(Part part, @Nullable Header itsHeader) throws IOException {
        if (parts.isEmpty()) {
            header = itsHeader;
        } else if (!namesIn(header).equals(namesIn(itsHeader))) {
            throw new IOException(
                    "nothing was imported, because %s and %s differ in format or columns. Import each table by itself"
                            .formatted(parts.getFirst().name(), part.name()));
        }
        parts.add(part);
    }

    /** The first part's, or null for JSON Lines. */
    public @Nullable Header header() {
        return header;
    }

    @Override
    public String partName() {
        return current.name();
    }

    @Override
    public void rewind() {
        nextPart = 0;
        isRewound = true;
    }

    @Override
    public double fractionRead() {
        double ofPart =
                Double.isNaN(rows.fractionRead()) && source != null ? source.fractionRead() : rows.fractionRead();
        return nextPart == 0 ? 0 : (nextPart - 1 + ofPart) / parts.size();
    }

    @Override
    public @Nullable Row next() throws IOException {
        try {
            Row row = isRewound ? null : rows.next();
            isRewound = false;
            while (row == null && nextPart < parts.size()) {
                Part part = parts.get(nextPart++);
                closeRows();
                rows = Objects.requireNonNullElse(format.rowsOf(sourceOf(part), part), rows);
                row = rows.next();
            }
            return row;
        } catch (BadFileException e) {
            throw e.in(current.name());
        }
    }

    @Override
    public void close() throws IOException {
        closeRows();
        if (source != null) {
            source.close();
        }
    }

    private void closeRows() throws IOException {
        rows.close();
        rows = () -> null;
    }

    /** A lone part stays open, since a pipe cannot be opened again. */
    private ImportSource sourceOf(Part part) throws IOException {
        if (source == null || !part.equals(current)) {
            close();
            source = new ImportSource(part.path());
            current = part;
        }
        return source;
    }

    private static List<String> namesIn(@Nullable Header header) {
        return header == null
                ? List.of()
                : header.row().cells().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .sorted()
                        .toList();
    }
}

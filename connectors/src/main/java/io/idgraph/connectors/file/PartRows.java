package io.idgraph.connectors.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of all parts as one table, which can be read several times. One part is open at a time. */
public final class PartRows implements Rows, Closeable {
    /** Reads a part as CSV or as JSON Lines. */
    public interface Format {
        Rows rowsOf(TextFile text, Part part) throws IOException;
    }

    private final Charset encoding;
    private final Format format;
    private final List<Part> parts = new ArrayList<>();
    private @Nullable CsvHeader header;
    private @Nullable ImportSource source;
    private Part current = new Part("", "", Map.of());
    private Rows rows = () -> null;
    private int nextPart;

    public PartRows(Charset encoding, Format format) {
        this.encoding = encoding;
        this.format = format;
    }

    /** Opens each part of a file or folder, so that a damaged or foreign one is found before anything is sent. */
    public void include(String path) throws IOException {
        for (Part part : Part.allOf(path)) {
            try {
                sourceOf(part).check();
                TextFile text = textOf(part);
                if (part.name().isEmpty() || !text.isBlank()) {
                    include(part, format.rowsOf(text, part) instanceof CsvRows csv ? csv.header() : null);
                }
            } catch (BadFileException e) {
                throw e.in(part.name());
            }
        }
        if (parts.isEmpty()) {
            throw new IOException("the folder " + path + " has no file with data");
        }
    }

    private void include(Part part, @Nullable CsvHeader itsHeader) throws IOException {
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
    public @Nullable CsvHeader header() {
        return header;
    }

    /** The {@link Part#name} of the row that was read last. */
    public String partName() {
        return current.name();
    }

    public void rewind() {
        nextPart = 0;
        rows = () -> null;
    }

    @Override
    public @Nullable Row next() throws IOException {
        try {
            Row row = rows.next();
            while (row == null && nextPart < parts.size()) {
                Part part = parts.get(nextPart++);
                rows = format.rowsOf(textOf(part), part);
                row = rows.next();
            }
            return row;
        } catch (BadFileException e) {
            throw e.in(current.name());
        }
    }

    @Override
    public void close() throws IOException {
        if (source != null) {
            source.close();
        }
    }

    private TextFile textOf(Part part) throws IOException {
        return new TextFile(sourceOf(part).open(), encoding);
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

    private static List<String> namesIn(@Nullable CsvHeader header) {
        return header == null
                ? List.of()
                : header.row().cells().stream()
                        .map(name -> name.toLowerCase(Locale.ROOT))
                        .sorted()
                        .toList();
    }
}

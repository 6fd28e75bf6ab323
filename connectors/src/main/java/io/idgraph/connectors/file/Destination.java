package io.idgraph.connectors.file;

import java.util.List;

/** What an import may have to ask its tenant before it sends a row. */
public interface Destination extends Known {
    /** Whether the key may look profiles up. If not, the tenant seems to have none. */
    boolean isReadable();

    /** Whether it had no identifier before the import. */
    boolean wasEmpty();

    /** Whether its name is the start of another tenant's, or the key cannot tell. */
    boolean mayBeginAnotherName();

    /** The other ends of its held pairs. Any thread may ask. */
    List<String> heldWith(String identifier);

    /** Of up to {@link #LOOKUPS_PER_CALL} identifiers. */
    List<List<String>> retractedPairs(List<String> identifiers);
}

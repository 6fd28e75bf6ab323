package io.idgraph.connectors.file;

import org.jspecify.annotations.Nullable;

/**
 * One column of a table.
 *
 * @param type an identifier type, {@link #TIME}, or null if the column is skipped
 * @param isVerbatim whether its values are taken as they stand
 * @param namesTenant whether it says which tenant a row belongs to
 * @param mayNameBrand whether {@link Brands} looks at it
 * @param marksDeletion whether it may have {@link DeletionMarks}
 */
record Column(
        String name,
        @Nullable String type,
        boolean isVerbatim,
        boolean namesTenant,
        boolean mayNameBrand,
        boolean marksDeletion) {
    static final String TIME = "ts";

    /** One that says nothing about its row but its value. */
    Column(String name, @Nullable String type, boolean isVerbatim) {
        this(name, type, isVerbatim, false, false, false);
    }

    boolean isTime() {
        return TIME.equals(type);
    }
}

package io.idgraph.connectors.file;

import org.jspecify.annotations.Nullable;

/**
 * One column of a table.
 *
 * @param type an identifier type, {@link #TIME}, or null if the column is skipped
 * @param isVerbatim whether its values are taken as they stand
 * @param namesTenant whether it says which tenant a row belongs to
 * @param mayNameBrand whether {@link Brands} looks at it
 */
record Column(String name, @Nullable String type, boolean isVerbatim, boolean namesTenant, boolean mayNameBrand) {
    static final String TIME = "ts";

    boolean isTime() {
        return TIME.equals(type);
    }
}

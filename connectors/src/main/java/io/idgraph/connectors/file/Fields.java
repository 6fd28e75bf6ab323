package io.idgraph.connectors.file;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a file has each type of identifier, which is all that the checks know of its format. */
public interface Fields {
    /** What the user calls the field, or null if the type's values are not to be questioned. */
    @Nullable
    String nameOf(String type);

    /** Whether its name leaves open that the field holds devices' models, and not their IDs. */
    boolean mayHoldModels(String type);

    /** Whether the type is read although it is neither well known nor named by the user. */
    default boolean isGuessed(String type) {
        return false;
    }

    /** False if no field can give a row {@link Row#brands}. Its folders still may. */
    default boolean mayNameBrands() {
        return true;
    }

    /** Whether options can leave a field out, or give it another type. */
    boolean areColumns();

    default String subject(String type) {
        return (areColumns() ? "The column \"" : "The type \"") + nameOf(type) + '"';
    }

    default String remedy(String type, char quote) {
        String name = quote + String.valueOf(nameOf(type)) + quote;
        return (areColumns() ? "Leave it out with --ignore " + name : "Take it out of the file")
                + ", or link such rows with --accept " + name + ".";
    }

    /** JSON has no columns, so the user accepts types. */
    record InJson(Set<String> accepted) implements Fields {
        @Override
        public @Nullable String nameOf(String type) {
            return accepted.stream().map(String::strip).anyMatch(type::equalsIgnoreCase) ? null : type;
        }

        @Override
        public boolean mayHoldModels(String type) {
            return false;
        }

        @Override
        public boolean areColumns() {
            return false;
        }
    }
}

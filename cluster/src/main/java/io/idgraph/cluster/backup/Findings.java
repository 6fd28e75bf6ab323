package io.idgraph.cluster.backup;

import io.idgraph.platform.Problem;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The damage that has been found in the cluster's archive since it last passed {@code backup verify}. */
final class Findings {
    private @Nullable String first;

    void add(String flaw) {
        first = first == null ? flaw : first;
    }

    void replace(List<String> flaws) {
        first = flaws.isEmpty() ? null : flaws.getFirst();
    }

    List<Problem> problems() {
        return first == null
                ? List.of()
                : List.of(new Problem(
                        "archive_damaged",
                        first + ". A new snapshot makes up for it, but a restore to an earlier position may fail."
                                + " This is listed until `idgraph backup verify` passes"));
    }
}

package io.idgraph.backup.archive;

import io.idgraph.backup.archive.RegisterHeads.Head;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The histories that have written to one folder, by their newest registers, and the one that a reader wants. */
public final class FolderHistories {
    /** For a reader that takes every object. */
    public static final FolderHistories ANY = new FolderHistories(0, List.of(), null);

    /** How an object stands to the history that is wanted. */
    public enum Fit {
        OWN,
        FOREIGN,
        /** Only some histories have it, and none was chosen. */
        DISPUTED,
        /** It may be another history's, and no choice would tell. */
        UNKNOWN
    }

    private final long cluster;
    private final List<Head> heads;
    private final @Nullable Head chosen;

    FolderHistories(long cluster, List<Head> heads, @Nullable Head chosen) {
        this.cluster = cluster;
        this.heads = heads;
        this.chosen = chosen;
    }

    public boolean isForked() {
        return heads.size() > 1;
    }

    /** Such a folder's extent does not have the end of the removals. */
    public boolean endedBeforeThirdLevel() {
        return !heads.isEmpty() && heads.getFirst().skipped() == null;
    }

    /** For the cluster that is one of them. */
    public FolderHistories choosing(LongPredicate hasHadVersion) {
        List<Head> own = heads.stream()
                .filter(head -> hasHadVersion.test(head.version()))
                .toList();
        return own.size() == 1 ? new FolderHistories(cluster, heads, own.getFirst()) : this;
    }

    /** An object from before the fourth level has no mark. */
    public Fit fitOf(@Nullable HistoryMark mark) {
        if (mark == null) {
            return isForked() ? Fit.UNKNOWN : Fit.OWN;
        }
        List<Head> having = heads.stream().filter(head -> head.has(mark)).toList();
        if (having.size() == heads.size()) {
            return Fit.OWN;
        }
        if (having.isEmpty()) {
            // After an election, the log can reach the archive before the register does.
            return !isForked() && mark.version() > heads.getFirst().version() ? Fit.OWN : Fit.UNKNOWN;
        }
        return chosen == null ? Fit.DISPUTED : having.contains(chosen) ? Fit.OWN : Fit.FOREIGN;
    }

    /** The ID by which an operator chooses the history of a disputed object. */
    public String idOf(HistoryMark mark) {
        return ArchivePaths.number(heads.stream()
                .filter(head -> head.has(mark))
                .findFirst()
                .orElseThrow()
                .version());
    }

    /** Asks for a choice. */
    public String describe() {
        return "unmarked clones have written to the folder " + ArchivePaths.number(cluster)
                + ", which has the histories " + new RegisterHeads(heads).describe();
    }
}

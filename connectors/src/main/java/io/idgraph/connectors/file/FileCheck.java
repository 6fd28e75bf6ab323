package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.List;

/** Looks through a file, before any of it is sent, for a sign that it would merge strangers. */
public interface FileCheck {
    /** Whether another row could change the verdict. */
    boolean wantsRows();

    void look(Row row);

    /** A sentence for each fault, which names the remedy. */
    List<String> objections();

    static void show(List<FileCheck> checks, Row row) {
        for (FileCheck check : checks) {
            if (check.wantsRows()) {
                check.look(row);
            }
        }
    }

    /** Runs all the checks in one pass, which ends once none wants more. */
    static List<String> run(List<FileCheck> checks, Rows rows) throws IOException {
        try {
            for (Row row; checks.stream().anyMatch(FileCheck::wantsRows) && (row = rows.next()) != null; ) {
                show(checks, row);
            }
        } catch (BadFileException reportedLater) {
            // The import will stop there too, and say why.
        }
        return checks.stream().flatMap(check -> check.objections().stream()).toList();
    }
}

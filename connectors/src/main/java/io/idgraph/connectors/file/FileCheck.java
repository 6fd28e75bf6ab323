package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Normaliser;
import java.io.IOException;
import java.util.List;

/** Looks through a whole file, before any of it is sent, for a sign that it would merge strangers. */
public interface FileCheck {
    void look(Row row, Person person);

    /** A sentence for each fault, which names the remedy. */
    List<String> objections();

    /** Whether the file had more identifiers than the check can remember. */
    default boolean isPartial() {
        return false;
    }

    /** Runs all the checks in one pass. */
    static List<String> run(List<FileCheck> checks, Rows rows) throws IOException {
        var normaliser = new Normaliser(null);
        try {
            for (Row row; (row = rows.next()) != null; ) {
                Person person = Person.among(row.identifiers(), normaliser);
                for (FileCheck check : checks) {
                    check.look(row, person);
                }
            }
        } catch (BadFileException fault) {
            // At any other the import will stop too, and say why.
            if (fault.spoilsAll()) {
                throw fault;
            }
        }
        return checks.stream().flatMap(check -> check.objections().stream()).toList();
    }
}

package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import java.util.List;

/**
 * A revocation or a deletion, which is complete only once every node and the archive have it.
 *
 * @param done what holds in any case
 * @param risk what a node that has missed it may do
 */
record Removal(String noun, String done, String risk) {
    static final Removal OF_KEY = new Removal("revocation", "The key is revoked", "accept the key");
    static final Removal OF_TENANT = new Removal("deletion", "The tenant is deleted", "serve it and accept its keys");

    /** Says what is left, and gives the exit code. */
    int report(JsonNode answer, Terminal terminal) {
        if (!answer.path("archived").asBoolean(true)) {
            terminal.remark(
                    "The " + noun + " is not archived yet, so a restore could undo it. See: idgraph backup status");
        }
        List<String> unconfirmed = answer.path("unconfirmed_nodes")
                .valueStream()
                .map(JsonNode::asText)
                .toList();
        if (unconfirmed.isEmpty()) {
            return Exit.OK;
        }
        terminal.remark(
                done + ", but " + String.join(", ", unconfirmed) + " did not confirm it, and may " + risk
                        + " until reached by a node that knows. For one that is gone for good, run idgraph decommission NODE --dead.");
        return Exit.FAILED;
    }
}

package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import java.util.List;

/**
 * A revocation, a deletion or a new quota, which is complete only once every node has it, and the archive if the answer says so.
 *
 * @param done what holds in any case
 * @param risk what a node that has missed it may do
 */
record Removal(String noun, String done, String risk) {
    static final Removal OF_KEY = new Removal("revocation", "The key is revoked", "accept the key");
    static final Removal OF_TENANT = new Removal("deletion", "The tenant is deleted", "serve it and accept its keys");
    static final Removal OF_QUOTA = new Removal("quota", "The quota is set", "go by the old one");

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
                        + " until reached by a node that knows. After upgrade finalize, nodes that are cut off with at most half of the cluster"
                        + " refuse keys within 25 seconds. For one that is gone for good, run idgraph decommission NODE --dead.");
        return Exit.FAILED;
    }
}

package io.idgraph.client;

import java.util.List;

/** The shards that serve nothing until somebody acts, and the nodes that could not be asked. */
public record Stalls(List<Stall> stalls, List<String> silentNodes) {
    /** A shard, or with ID 0 the control group. The explanation names the command that ends the stall. */
    public record Stall(int id, String cause, String explanation) {}
}

package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a tenant's deletion.
 *
 * @param unconfirmedNodes those that may not have heard of it yet
 * @param archived whether the archive has it yet, so that no restore undoes it. Null if there is no archive
 */
public record Deleted(
        List<String> unconfirmedNodes, @Nullable Boolean archived) {}

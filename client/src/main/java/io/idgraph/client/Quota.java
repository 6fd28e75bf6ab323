package io.idgraph.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** What a tenant may use, in the whole cluster. Null means no limit. */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record Quota(
        @Nullable Long eventsPerSecond,
        @Nullable Long lookupsPerSecond,
        @Nullable Long identifiers) {
    public static final Quota NONE = new Quota(null, null, null);
}

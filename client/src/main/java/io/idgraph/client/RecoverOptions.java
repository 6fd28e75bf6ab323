package io.idgraph.client;

import java.util.HashMap;
import java.util.Map;

/**
 * What a tenant's recovery may do.
 *
 * @param discard empty the tenant, and keep only its policy and keys
 * @param acceptLoss go on even if positions would be lost. The old records are then kept under another name
 * @param freeFirst free the old records before the tenant is rebuilt, if the archive has all of it
 * @param policy the fields of a policy, which count only for a discard of a tenant whose own was lost
 * @param acceptLostErasures go on even if erased people would come back. They must then be erased again
 */
public record RecoverOptions(
        boolean discard, boolean acceptLoss, boolean freeFirst, Map<String, ?> policy, boolean acceptLostErasures) {
    /** Fails with 409, and changes nothing, unless no position is lost. */
    public static final RecoverOptions EXACT = new RecoverOptions(false, false, false, Map.of());

    public static final RecoverOptions WITH_LOSS = new RecoverOptions(false, true, false, Map.of());

    public RecoverOptions(boolean discard, boolean acceptLoss, boolean freeFirst, Map<String, ?> policy) {
        this(discard, acceptLoss, freeFirst, policy, false);
    }

    Map<String, Object> fields() {
        Map<String, Object> fields =
                new HashMap<>(Map.of("discard", discard, "accept_loss", acceptLoss, "free_first", freeFirst));
        if (acceptLostErasures) {
            fields.put("accept_lost_erasures", true);
        }
        if (!policy.isEmpty()) {
            fields.put("policy", policy);
        }
        return fields;
    }
}

package io.idgraph.graph.identifier;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The types under which vendors send the ID of a browser or a device. People share those, and they outlive a logout. The
 * list is part of the stored format, since the rules consult it.
 */
public final class VendorTypes {
    private static final String BROWSERS = "ga_client_id ga_clientid ga_cid user_pseudo_id cross_domain_id anonymous_id"
            + " anonymousid cookie_id visitor_id browser_id fbp ecid mcid hubspotutk hutk domain_userid network_userid";
    private static final String DEVICES = "device_id deviceid idfa idfv gaid aaid adid maid advertising_id android_id"
            + " android_idfa android_push_token ios_id ios_idfa ios_push_token push_token app_instance_id appsflyer_id";

    public static final Map<String, Kind> ALL = all();

    private VendorTypes() {}

    /** {@link Kind#COOKIE}, {@link Kind#DEVICE}, or null for any other type. */
    public static @Nullable Kind kindOf(String type) {
        return ALL.get(type);
    }

    private static Map<String, Kind> all() {
        Map<String, Kind> kinds = new HashMap<>();
        Map.of(BROWSERS, Kind.COOKIE, DEVICES, Kind.DEVICE).forEach((types, kind) -> {
            for (String type : types.split(" ", -1)) {
                kinds.put(type, kind);
            }
        });
        return Map.copyOf(kinds);
    }
}

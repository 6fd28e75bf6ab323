package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The answer of {@code GET /v1/routes}: which endpoints serve a call without asking another node. Any endpoint takes
 * any call, so routes that are old or wrong only cost a hop. Immutable.
 */
public final class Routes {
    public static final Routes NONE = new Routes(new Table(List.of(), List.of(), Map.of(), Map.of(), List.of()));

    private static final int SHA256_HEX_DIGITS = 64;
    private static final int SLOT_HEX_DIGITS = 4;

    /** Where clients reach a node. A tenant's shards all lie in one cell. */
    public record Endpoint(URI url, int cell) {}

    /** The JSON as it comes. Shards and endpoints are named by their places in these lists. */
    record Table(
            List<Endpoint> endpoints,
            List<List<Integer>> shards,
            Map<String, Integer> homes,
            Map<String, List<List<Integer>>> slots,
            List<Integer> away) {}

    private record Ranges(int[] firstSlots, List<List<URI>> owners) {
        List<URI> ownersOf(int slot) {
            int found = Arrays.binarySearch(firstSlots, slot);
            return owners.get(found >= 0 ? found : -found - 2);
        }
    }

    private final List<Endpoint> endpoints;
    private final Map<String, List<URI>> homes = new HashMap<>();
    private final Map<String, Integer> homeShards;
    private final Map<String, Ranges> spread = new HashMap<>();
    private final Map<URI, Integer> cells = new HashMap<>();
    private final Set<URI> away = new HashSet<>();

    private Routes(Table table) {
        endpoints = List.copyOf(table.endpoints());
        endpoints.forEach(endpoint -> cells.put(endpoint.url(), endpoint.cell()));
        table.away().forEach(place -> away.add(endpoints.get(place).url()));
        List<List<URI>> shards = table.shards().stream()
                .map(shard ->
                        shard.stream().map(endpoints::get).map(Endpoint::url).toList())
                .toList();
        homeShards = table.homes();
        table.homes().forEach((tenant, shard) -> homes.put(tenant, shards.get(shard)));
        table.slots()
                .forEach((tenant, ranges) -> spread.put(
                        tenant,
                        new Ranges(
                                ranges.stream().mapToInt(range -> range.get(0)).toArray(),
                                ranges.stream()
                                        .map(range -> shards.get(range.get(1)))
                                        .toList())));
    }

    public static Routes parse(byte[] json) {
        return new Routes(Json.read(json, Table.class));
    }

    public List<Endpoint> endpoints() {
        return endpoints;
    }

    int tenantCount() {
        return homes.size();
    }

    /** The replicas of the tenant's home, with the leader first. Empty if the tenant is not listed. */
    public List<URI> forWrites(String tenant) {
        return homes.getOrDefault(tenant, List.of());
    }

    /** The cell that holds the tenant. Empty if it is not listed. */
    public Optional<Integer> cellOf(String tenant) {
        return forWrites(tenant).stream().findFirst().map(cells::get);
    }

    /** Whether the cluster takes the node to be down, starting or stopping. */
    boolean isAway(URI node) {
        return away.contains(node);
    }

    /** The place of the one shard that has all of the tenant. Empty if it is spread, or not listed. */
    Optional<Integer> onlyShardOf(String tenant) {
        return isSpread(tenant) ? Optional.empty() : Optional.ofNullable(homeShards.get(tenant));
    }

    /** Whether the tenant has slices on several shards. */
    public boolean isSpread(String tenant) {
        return spread.containsKey(tenant);
    }

    /** The replicas that hold the answer, with the most up to date first. Empty if the tenant is not listed. */
    public List<URI> forLookup(String tenant, String identifier) {
        Ranges ranges = spread.get(tenant);
        return ranges == null ? forWrites(tenant) : ranges.ownersOf(slotOf(identifier));
    }

    /** The slot, from 0 to 65,535, of {@code type:value}. It is right for a phone only in E.164 form. */
    public static int slotOf(String identifier) {
        int colon = identifier.indexOf(':');
        String type = identifier.substring(0, Math.max(0, colon)).strip();
        String value = identifier.substring(colon + 1).strip();
        if (type.equalsIgnoreCase("email_sha256") && isDigest(value)) {
            return HexFormat.fromHexDigits(value, 0, SLOT_HEX_DIGITS);
        }
        byte[] text = (type.equalsIgnoreCase("email") ? value.toLowerCase(Locale.ROOT) : value).getBytes(UTF_8);
        for (int i = 0; i < text.length; i++) {
            if (text[i] >= 'A' && text[i] <= 'Z') {
                text[i] = (byte) Character.toLowerCase(text[i]);
            }
        }
        byte[] digest = sha256().digest(text);
        return (digest[0] & 0xFF) << Byte.SIZE | (digest[1] & 0xFF);
    }

    private static boolean isDigest(String value) {
        return value.length() == SHA256_HEX_DIGITS && value.chars().allMatch(HexFormat::isHexDigit);
    }

    static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}

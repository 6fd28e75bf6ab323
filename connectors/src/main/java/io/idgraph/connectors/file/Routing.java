package io.idgraph.connectors.file;

import io.idgraph.client.Tenant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides which tenant each row of one part goes to. */
public final class Routing {
    /** Makes a row for its tenant. */
    interface Maker {
        /** The row adds its own brands to those of the part's folders. */
        Row make(Route route, Map<String, String> brands);
    }

    /** {@code named} becomes {@link Row#tenant}. */
    record Route(String named, String tenant, Repairs repairs) {}

    private final @Nullable String place;
    private final Function<String, @Nullable Target> targets;
    private final List<String> namedByFolders = new ArrayList<>();
    private final Map<String, String> folderBrands = new HashMap<>();
    private final Map<String, String> folderTenants = new HashMap<>();
    private final Map<String, Route> routes = new HashMap<>();

    /** If all rows have one tenant, and it has passed. */
    private @Nullable Route onlyRoute;

    /**
     * For one part.
     *
     * @param place the column or field that names each row's tenant, or null if all rows have one
     * @param targets by {@link Row#tenant}, and null for a tenant that does not exist
     * @param partition as {@link Part#partition}
     */
    public Routing(
            @Nullable String place,
            Function<String, @Nullable Target> targets,
            Map<String, String> partition,
            Set<String> ignored) {
        this.place = place;
        this.targets = targets;
        partition.forEach((column, value) -> {
            if (column.equalsIgnoreCase(place)) {
                namedByFolders.add(value);
            } else if (KnownColumns.mayNameBrand(column) && ignored.stream().noneMatch(column::equalsIgnoreCase)) {
                (KnownColumns.namesTenant(column) ? folderTenants : folderBrands).put(column, value);
            }
        });
    }

    static Routing allTo(Target target) {
        return new Routing(null, _ -> target, Map.of(), Set.of());
    }

    @Nullable
    String place() {
        return place;
    }

    /** Refuses the row unless its values at the place, and its folders, name exactly one tenant that exists. */
    Row route(long line, List<String> values, Maker maker) {
        if (onlyRoute != null) {
            return maker.make(onlyRoute, newBrands());
        }
        List<String> names = new ArrayList<>(values);
        names.addAll(namedByFolders);
        String name = names.isEmpty() ? "" : names.getFirst();
        for (String other : names) {
            if (!other.equals(name)) {
                return new Row.Unusable(
                        line, "\"%s\" names two tenants, \"%s\" and \"%s\"".formatted(place, name, other));
            }
        }
        if (place != null && SpreadsheetCells.isMissing(name)) {
            return new Row.Unusable(line, "the row names no tenant in \"" + place + "\"");
        }
        Route route = routes.get(name);
        if (route == null) {
            Target target = targets.apply(name);
            if (target == null) {
                return new Row.Unusable(
                        line,
                        "unknown_tenant",
                        "there is no tenant \"" + name + "\". "
                                + (Tenant.isName(name)
                                        ? "Make it with: idgraph tenant create " + name
                                        : "A name has only lower-case letters, digits, - and _"));
            }
            route = new Route(name, target.tenant(), new Repairs(target.spelling()));
            routes.put(name, route);
        }
        for (Map.Entry<String, String> folder : folderTenants.entrySet()) {
            if (!folder.getValue().equalsIgnoreCase(route.tenant())) {
                return Row.Unusable.ofOtherTenant(line, folder.getKey(), folder.getValue(), route.tenant());
            }
        }
        onlyRoute = place == null ? route : null;
        return maker.make(route, newBrands());
    }

    private Map<String, String> newBrands() {
        return folderBrands.isEmpty() ? new HashMap<>(2) : new HashMap<>(folderBrands);
    }
}

package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the route for a path, in a tree with one level for each part of the path. */
final class Router {
    private final Branch root = new Branch();

    /** A route, and the varying parts of its path in order. */
    record Match(Route route, List<String> parameters) {}

    private static final class Branch {
        final Map<String, Branch> fixed = new HashMap<>();
        final Map<HttpMethod, Route> routes = new TreeMap<>();

        @Nullable
        Branch varying;

        Branch grow(String part) {
            if (!part.startsWith("{")) {
                return fixed.computeIfAbsent(part, _ -> new Branch());
            }
            varying = Objects.requireNonNullElseGet(varying, Branch::new);
            return varying;
        }
    }

    Router(List<Route> routes) {
        for (Route route : routes) {
            Branch branch = root;
            for (String part : partsOf(route.path())) {
                branch = branch.grow(part);
            }
            branch.routes.put(route.method(), route);
        }
    }

    Match match(HttpMethod method, String path) {
        Branch branch = root;
        List<String> parameters = new ArrayList<>(2);
        for (String part : partsOf(path)) {
            Branch next = branch.fixed.get(part);
            if (next == null) {
                next = branch.varying;
                parameters.add(part);
            }
            if (next == null) {
                throw noSuchPath();
            }
            branch = next;
        }
        Route route = branch.routes.get(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method);
        if (route != null) {
            return new Match(route, parameters);
        }
        if (branch.routes.isEmpty()) {
            throw noSuchPath();
        }
        throw HttpError.methodNotAllowed(branch.routes.keySet());
    }

    /** Drops a final slash, which Segment's Java SDK sends. */
    @SuppressWarnings("StringSplitter") // Dropping the empty last part is the point.
    private static String[] partsOf(String path) {
        return path.split("/");
    }

    private static HttpError noSuchPath() {
        return new HttpError(404, "not_found", "no such path; /v1/openapi.json lists them all");
    }
}

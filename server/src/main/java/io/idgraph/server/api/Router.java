package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the route for a path, in a tree with one level for each part of the path. */
final class Router {
    private final Branch root = new Branch("");

    /** A route, and the varying parts of its path in order. */
    record Match(Route route, List<String> parameters) {}

    private static final class Branch {
        final String part;
        final List<Branch> fixed = new ArrayList<>();
        final Map<HttpMethod, Route> routes = new LinkedHashMap<>();

        @Nullable
        Branch varying;

        Branch(String part) {
            this.part = part;
        }

        Branch grow(String next) {
            if (next.startsWith("{")) {
                varying = Objects.requireNonNullElseGet(varying, () -> new Branch(next));
                return varying;
            }
            Branch branch = find(next, 0, next.length());
            if (branch == null) {
                branch = new Branch(next);
                fixed.add(branch);
            }
            return branch;
        }

        /** There are too few to be worth cutting out and hashing the part. */
        @Nullable
        Branch find(String path, int start, int end) {
            for (int i = 0; i < fixed.size(); i++) {
                Branch branch = fixed.get(i);
                if (branch.part.length() == end - start && path.startsWith(branch.part, start)) {
                    return branch;
                }
            }
            return null;
        }
    }

    Router(List<Route> routes) {
        for (Route route : routes) {
            Branch branch = root;
            for (String part : route.path().split("/", -1)) {
                branch = branch.grow(part);
            }
            branch.routes.put(route.method(), route);
        }
    }

    Match match(HttpMethod method, String path) {
        Branch branch = root;
        List<String> parameters = new ArrayList<>(2);
        // Segment's Java SDK sends a final slash.
        int length = path.length();
        while (length > 0 && path.charAt(length - 1) == '/') {
            length--;
        }
        for (int start = 0, end; start < length; start = end + 1) {
            int slash = path.indexOf('/', start);
            end = slash < 0 ? length : slash;
            Branch next = branch.find(path, start, end);
            if (next == null) {
                next = branch.varying;
                parameters.add(path.substring(start, end));
            }
            if (next == null) {
                throw noSuchPath();
            }
            branch = next;
        }
        Route route = branch.routes.get(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method);
        if (route == null && method.equals(HttpMethod.OPTIONS)) {
            // HAProxy's health checks use it.
            Route read = branch.routes.get(HttpMethod.GET);
            route = read != null && read.kind() == Route.Kind.PROBE ? read : null;
        }
        if (route != null) {
            return new Match(route, parameters);
        }
        if (branch.routes.isEmpty()) {
            throw noSuchPath();
        }
        throw HttpError.methodNotAllowed(new TreeSet<>(branch.routes.keySet()));
    }

    private static HttpError noSuchPath() {
        return new HttpError(404, "not_found", "no such path; /v1/openapi.json lists them all");
    }
}

package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The console and the OpenAPI description, from the class path. They hold no data, so they need no key. */
final class StaticFiles {
    /** Allows one flat directory only, so a name cannot lead out of it. */
    private static final Pattern FILE_NAME = Pattern.compile("[\\w-]+\\.(\\w+)");

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "json", "application/json",
            "svg", "image/svg+xml",
            "png", "image/png");
    /**
     * Identifiers are hostile text, and the console holds a key: nothing inline runs, and nothing leaves this origin.
     */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> FROM_LIBRARIES =
            Map.of("uplot.js", UPLOT + "uPlot.esm.js", "uplot.css", UPLOT + "uPlot.min.css");

    private StaticFiles() {}

    static List<Route> routes() {
        return List.of(
                Route.get("/v1/openapi.json", Access.OPEN, _ -> serve("/io/idgraph/server/", "openapi.json")),
                Route.get("/console", Access.OPEN, _ -> serve("/console/", "index.html")),
                Route.get(
                        "/console/{file}",
                        Access.OPEN,
                        call -> serve("/console/", call.parameters().getFirst())));
    }

    private static CompletableFuture<Response> serve(String directory, String name) {
        Matcher file = FILE_NAME.matcher(name);
        String contentType = file.matches() ? CONTENT_TYPES.get(file.group(1)) : null;
        if (contentType == null) {
            throw noSuchFile();
        }
        try (InputStream in =
                StaticFiles.class.getResourceAsStream(FROM_LIBRARIES.getOrDefault(name, directory + name))) {
            if (in == null) {
                throw noSuchFile();
            }
            return CompletableFuture.completedFuture(Response.of(contentType, new ByteWriter().raw(in.readAllBytes()))
                    .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
                    .withHeader("x-content-type-options", "nosniff")
                    .withHeader("referrer-policy", "no-referrer")
                    .withHeader("cache-control", "no-cache"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpError noSuchFile() {
        return new HttpError(404, "not_found", "no such file");
    }
}

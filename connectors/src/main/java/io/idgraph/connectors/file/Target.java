package io.idgraph.connectors.file;

import io.idgraph.graph.identifier.Normalisation;
import java.util.function.Supplier;

/**
 * The tenant that a file is read for. Nothing else about it may decide a row's event, or importing again could send more.
 *
 * @param spelling fixed once the tenant has an identifier. It is asked for only if a value needs it
 */
public record Target(String tenant, Supplier<Normalisation> spelling) {}

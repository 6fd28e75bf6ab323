package io.idgraph.graph.identifier;

import org.jspecify.annotations.Nullable;

/**
 * The part of a tenant's policy that decides which identifier a text names.
 *
 * @param phoneRegion such as {@code US}, for numbers without a country code
 * @param hashedEmails whether an address and its SHA-256 are one identifier
 */
public record Normalisation(@Nullable String phoneRegion, boolean hashedEmails) {
    private static final String HASHES_APART = "-";

    public static Normalisation of(String code) {
        boolean apart = code.endsWith(HASHES_APART);
        String region = apart ? code.substring(0, code.length() - HASHES_APART.length()) : code;
        return new Normalisation(region.isEmpty() ? null : region, !apart);
    }

    /** A short text that goes with each write, so that the home can tell whether it was spelt by the right policy. */
    public String code() {
        String region = phoneRegion == null ? "" : phoneRegion;
        return hashedEmails ? region : region + HASHES_APART;
    }
}

package io.idgraph.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Under {@code hashed_emails} the API resolves an address by its hash too, but exports and changes list only the
 * address. So the map needs a second key for it. One thread at a time.
 */
final class EmailHashes {
    private static final String EMAIL = "email:";

    private final Tenant tenant;

    /** The policy is fixed once the tenant has had an identifier, so it is read at the first address. */
    private @Nullable Boolean areOneWithAddresses;

    EmailHashes(Tenant tenant) {
        this.tenant = tenant;
    }

    /** All under which the API finds this identifier. Throws if the tenant's policy cannot be read. */
    List<String> spellingsOf(String identifier) {
        return identifier.startsWith(EMAIL) && readPolicy()
                ? List.of(identifier, hashOf(identifier))
                : List.of(identifier);
    }

    /** Whether addresses have hashes. Only the first answer takes a call. */
    boolean readPolicy() {
        if (areOneWithAddresses == null) {
            areOneWithAddresses =
                    tenant.call(Request.get()).path("hashed_emails").asBoolean();
        }
        return areOneWithAddresses;
    }

    private static String hashOf(String email) {
        byte[] address = email.substring(EMAIL.length()).getBytes(UTF_8);
        try {
            return "email_sha256:"
                    + HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(address));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}

package io.idgraph.testkit.model;

import java.util.HashMap;
import java.util.Map;

/** Under {@code hashed_emails}, which texts name one email, and which of them is shown. */
final class Spellings {
    private final Map<String, String> hashes = new HashMap<>();
    private final Map<String, String> addresses = new HashMap<>();
    private boolean hashedEmails;

    void follow(Policy policy) {
        hashedEmails = policy.hashedEmails();
    }

    /** The same text for each spelling of an identifier. */
    String key(String identifier) {
        return hashedEmails && identifier.startsWith("email:")
                ? hashes.computeIfAbsent(identifier, Identifiers::hashed)
                : identifier;
    }

    Pair key(Pair pair) {
        return Pair.of(key(pair.stronger()), key(pair.weaker()));
    }

    /** An email's address if that has been learnt, and else its hash. */
    String shown(String identifier) {
        String key = key(identifier);
        return addresses.getOrDefault(key, key);
    }

    /** Returns whether this is an address that was not known. */
    boolean learn(String identifier) {
        String key = key(identifier);
        return !key.equals(identifier) && addresses.put(key, identifier) == null;
    }

    void forget(String key) {
        addresses.remove(key);
    }
}

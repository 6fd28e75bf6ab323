package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Why recent handshakes with other nodes failed. Anyone who can reach the port can add to it, so it is bounded. */
final class HandshakeFailures {
    private static final long KEPT_MILLIS = 15_000;
    private static final int KEPT_MAX = 16;

    private final Map<String, Failure> byPeer = new TreeMap<>();

    private record Failure(Problem problem, long millis) {}

    /** Puts a failure of TLS in an operator's words. Null if it is not about a certificate. */
    static @Nullable String certificateTrouble(Throwable failure) {
        var story = new StringBuilder();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            story.append(cause).append(Arrays.toString(cause.getSuppressed()));
        }
        // The JDK and BoringSSL throw different types, but both name the alert that the other end sent.
        String text = story.toString().toLowerCase(Locale.ROOT);
        if (text.contains("certificateexpiredexception")) {
            return "its certificate has expired";
        } else if (text.contains("certificatenotyetvalidexception")) {
            return "its certificate is not valid yet, by this node's clock";
        } else if (text.contains("validatorexception")) {
            return "its certificate is from another authority";
        } else if (text.contains("certificate_expired")) {
            return "it says that this node's certificate has expired";
        } else if (text.contains("alert") && (text.contains("certificate") || text.contains("unknown_ca"))) {
            return "it does not accept this node's certificate";
        }
        return null;
    }

    void add(String peer, Problem problem, long nowMillis) {
        forgetOld(nowMillis);
        if (byPeer.size() < KEPT_MAX || byPeer.containsKey(peer)) {
            String printable = problem.message().replaceAll("\\p{Cntrl}", "?");
            byPeer.put(peer, new Failure(new Problem(problem.kind(), printable), nowMillis));
        }
    }

    void clear(String peer) {
        byPeer.remove(peer);
    }

    List<Problem> problems(long nowMillis) {
        forgetOld(nowMillis);
        return byPeer.values().stream().map(Failure::problem).toList();
    }

    private void forgetOld(long nowMillis) {
        byPeer.values().removeIf(failure -> nowMillis - failure.millis() > KEPT_MILLIS);
    }
}

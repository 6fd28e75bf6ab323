package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;

/** Gives an identifier or a pair one name, since the log has each email as its sender spelt it. */
record PairNames(boolean hashedEmails) {
    private static final String EMAIL = "email:";

    static boolean haveType(List<String> identifiers, String type) {
        return identifiers.stream().anyMatch(each -> each.startsWith(type + ":") || each.startsWith(type + "_sha256:"));
    }

    String of(String identifier) {
        if (!hashedEmails || !identifier.startsWith(EMAIL)) {
            return identifier;
        }
        byte[] address = identifier.substring(EMAIL.length()).getBytes(UTF_8);
        return "email_sha256:" + HexFormat.of().formatHex(Routes.sha256().digest(address));
    }

    List<String> of(List<String> pair) {
        return pair.stream().map(this::of).sorted().toList();
    }

    List<List<String>> ofAllPairs(LogEntry entry) {
        return entry.allPairs().stream().map(this::of).toList();
    }
}

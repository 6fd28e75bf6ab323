package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;

/** A row's first login, email and phone that a link would use, in a spelling that can be compared. Each may be empty. */
record Person(String login, String email, String phone) {
    static Person in(Row row, Normaliser normaliser) {
        return new Person(
                firstOf(row, "login:", normaliser),
                firstOf(row, "email", normaliser),
                firstOf(row, "phone", normaliser));
    }

    String contact() {
        return email.isEmpty() ? phone : email;
    }

    private static String firstOf(Row row, String prefix, Normaliser normaliser) {
        for (String identifier : row.identifiers()) {
            if (!identifier.startsWith(prefix)) {
                continue;
            }
            if (identifier.startsWith("phone:")) {
                return SharedValues.endOfPhone(identifier);
            }
            byte[] text = identifier.getBytes(UTF_8);
            if (normaliser.normalise(text, 0, text.length) == null && normaliser.linkFlaw() == null) {
                return Identifier.at(normaliser.packed(), 0).toString();
            }
        }
        return "";
    }
}

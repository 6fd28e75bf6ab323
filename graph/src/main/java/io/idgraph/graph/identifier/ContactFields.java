package io.idgraph.graph.identifier;

import java.util.List;

/** The names of the traits from which nodes read an email or a phone, in lower case and without punctuation. */
public final class ContactFields {
    public static final List<String> EMAILS = List.of("email", "emailaddress");
    public static final List<String> PHONES =
            List.of("phone", "phonenumber", "telephone", "mobilephone", "mobilenumber", "cellphone", "mobile");

    private ContactFields() {}
}

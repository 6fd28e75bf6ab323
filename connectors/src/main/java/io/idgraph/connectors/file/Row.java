package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.Result;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one row of a file holds, and the line on which it starts. */
public sealed interface Row {
    long line();

    /** The tenant that the row chose. Empty if the whole import is for one, or the row is unusable. */
    String tenant();

    /** Those that the row links, as {@code type:value}, for the checks before an import. */
    List<String> identifiers();

    /**
     * Whether the row gives its emails and phones as one person's. A table's row does even if it is sent unconfirmed:
     * the rules then hold a stranger's email, but not the cookies and cards beside it.
     */
    default boolean claimsContacts() {
        return true;
    }

    /** The values that may say whose customer this is, by the name of their column or field. */
    Map<String, String> brands();

    enum OpenEnd {
        NONE,
        LAST_IDENTIFIER,
        TENANT
    }

    /**
     * A table's row.
     *
     * @param fullName empty unless the row has both a first and a last name
     * @param openEnd the value in which its file ends, if no line break follows
     */
    record Link(long line, String tenant, Event event, Map<String, String> brands, String fullName, OpenEnd openEnd)
            implements Row {
        Link(long line, String tenant, Event event) {
            this(line, tenant, event, Map.of(), "", OpenEnd.NONE);
        }

        @Override
        public List<String> identifiers() {
            return event.identifiers();
        }
    }

    record Json(
            long line,
            String tenant,
            byte[] event,
            List<String> identifiers,
            boolean claimsContacts,
            Map<String, String> brands)
            implements Row {
        Json takenAsConfirmed() {
            return new Json(line, tenant, event, identifiers, true, brands);
        }
    }

    /**
     * A row that is refused.
     *
     * @param member its group and value, if it is a row of an {@link IdentifierTable} whose group can be read
     */
    record Unusable(
            long line, String code, String reason, @Nullable Link member) implements Row {
        Unusable(long line, String code, String reason) {
            this(line, code, reason, null);
        }

        Unusable(long line, String reason) {
            this(line, "bad_row", reason);
        }

        @Override
        public String tenant() {
            return "";
        }

        static Unusable ofOtherTenant(long line, String column, String named, String tenant) {
            return new Unusable(
                    line,
                    "the row names the tenant \"%s\". If every row is %s's, add --ignore '%s'"
                            .formatted(named, tenant, column));
        }

        @Override
        public List<String> identifiers() {
            return List.of();
        }

        @Override
        public Map<String, String> brands() {
            return Map.of();
        }

        public Result result() {
            return Result.refused(code, reason);
        }
    }
}

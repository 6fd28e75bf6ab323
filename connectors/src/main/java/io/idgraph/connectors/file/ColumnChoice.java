package io.idgraph.connectors.file;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which columns are read, and as what. One that is neither well known nor named here is skipped, since a country or a
 * company's ID would join strangers. Names match in any letter case.
 *
 * @param types the identifier type, or {@code ts}, of each of these columns
 * @param only unless empty, these are read in place of the well-known columns
 * @param ignored left out
 * @param verbatim read, with their values as they stand
 * @param inFolders need not be in the header, since the names of folders hold them
 */
public record ColumnChoice(
        Map<String, String> types, Set<String> only, Set<String> ignored, Set<String> verbatim, Set<String> inFolders) {
    public static final ColumnChoice KNOWN = new ColumnChoice(Map.of(), Set.of(), Set.of(), Set.of());

    public ColumnChoice(Map<String, String> types, Set<String> only, Set<String> ignored, Set<String> verbatim) {
        this(types, only, ignored, verbatim, Set.of());
    }

    /** A column that is given as the login takes the place of the well-known ones. */
    List<Column> apply(List<String> names) {
        boolean isLoginGiven = types.keySet().stream().anyMatch(name -> "login".equals(typeOf(name.strip())));
        return names.stream()
                .map(name -> {
                    String type = typeOf(name);
                    boolean isOthers = KnownColumns.isShared(name, names) || (isLoginGiven && "login".equals(type));
                    return new Column(
                            name,
                            isOthers && !isNamed(name) ? null : type,
                            has(verbatim, name),
                            KnownColumns.namesTenant(name) && !has(ignored, name),
                            KnownColumns.mayNameBrand(name) && !isNamed(name),
                            DeletionMarks.in(name) != null && !isNamed(name));
                })
                .toList();
    }

    ColumnChoice inFolders(Set<String> names) {
        return new ColumnChoice(types, only, ignored, verbatim, names);
    }

    /** For a name in a table's column of types. That says that its values are identifiers, so an unknown one is read too. */
    Column ofTypeNamed(String name) {
        String type = typeOf(name);
        if (type == null && only.isEmpty() && !has(ignored, name)) {
            type = asOwnType(name);
        }
        return new Column(name, type, has(verbatim, name));
    }

    /** Whether the user has said nothing about this type, which would join whoever shares a value. */
    boolean isGuessed(Column type) {
        return KnownColumns.isCustomType(type.type()) && !isNamed(type.name());
    }

    private static String asOwnType(String name) {
        return Objects.requireNonNullElse(
                KnownColumns.vendorsTypeOf(name), name.toLowerCase(Locale.ROOT).replace(' ', '_'));
    }

    /** Whether a row with this cell may be the header. */
    boolean recognises(String name) {
        return KnownColumns.typeOf(name) != null || isNamed(name);
    }

    /** One of them is a cashier's, a referrer's or another system's, and only the user can say which. */
    List<String> rivalLogins(List<Column> columns, int fewest) {
        List<String> logins = columns.stream()
                .filter(column -> "login".equals(column.type()) && !has(types.keySet(), column.name()))
                .map(Column::name)
                .toList();
        return logins.size() >= fewest ? logins : List.of();
    }

    /** The same for other types, of which a person may have several, but hardly under one name. */
    List<String> repeatedNames(List<Column> columns) {
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        return columns.stream()
                .filter(column -> column.type() != null && !column.isTime() && !"login".equals(column.type()))
                .map(Column::name)
                .filter(name -> !seen.add(name) && !has(types.keySet(), name))
                .distinct()
                .toList();
    }

    /** A question for each well-known column that, under this header, may as well be somebody else's. */
    List<String> questions(List<Column> columns) {
        List<String> names = columns.stream().map(Column::name).toList();
        List<String> questions = new ArrayList<>();
        for (Column column : columns) {
            String doubt = column.type() == null || isNamed(column.name())
                    ? null
                    : KnownColumns.doubtAbout(column.name(), names);
            if (doubt != null) {
                questions.add("\"%1$s\" %2$s. Add --column '%1$s=%3$s' or --ignore '%1$s'"
                        .formatted(column.name(), doubt, column.type()));
            }
        }
        return questions;
    }

    List<String> missingFrom(List<String> names) {
        return named().filter(name -> !has(names, name) && !has(inFolders, name))
                .distinct()
                .toList();
    }

    /** Those that are to be read, but that only the names of folders hold. */
    List<String> unreadableInFolders(List<String> names) {
        return inFolders.stream()
                .filter(name -> isNamed(name) && typeOf(name) != null && !has(names, name))
                .toList();
    }

    private boolean isNamed(String name) {
        return named().anyMatch(name::equalsIgnoreCase);
    }

    private Stream<String> named() {
        return Stream.of(types.keySet(), only, ignored, verbatim)
                .flatMap(Set::stream)
                .map(String::strip);
    }

    private @Nullable String typeOf(String name) {
        if (has(ignored, name)) {
            return null;
        }
        for (Map.Entry<String, String> given : types.entrySet()) {
            if (given.getKey().strip().equalsIgnoreCase(name)) {
                return given.getValue().strip().toLowerCase(Locale.ROOT);
            }
        }
        if (has(only, name) || has(verbatim, name)) {
            return Objects.requireNonNullElse(KnownColumns.typeOf(name), asOwnType(name));
        }
        return only.isEmpty() ? KnownColumns.typeOf(name) : null;
    }

    private static boolean has(Collection<String> names, String name) {
        return names.stream().anyMatch(other -> other.strip().equalsIgnoreCase(name));
    }
}

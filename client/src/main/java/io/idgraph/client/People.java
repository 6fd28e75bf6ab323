package io.idgraph.client;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** {@link Components} that know which of a login, an email and a phone each has. */
final class People {
    private enum Type {
        LOGIN,
        EMAIL,
        PHONE
    }

    private final Components components = new Components();
    private final Map<String, Set<Type>> typesByRoot = new HashMap<>();

    static boolean isPersonal(String identifier) {
        return !typeOf(identifier).isEmpty();
    }

    void join(List<String> pair) {
        Set<Type> types = EnumSet.noneOf(Type.class);
        pair.forEach(end -> types.addAll(typesBeside(end)));
        components.join(pair);
        typesByRoot.put(rootOf(pair.get(0)), types);
    }

    String rootOf(String identifier) {
        return components.rootOf(identifier);
    }

    /** Whether the ends are apart, and both have a login, both an email or both a phone. */
    boolean clash(List<String> pair) {
        return !components.joins(pair)
                && typesBeside(pair.get(0)).stream().anyMatch(typesBeside(pair.get(1))::contains);
    }

    boolean areTwoLogins(List<String> pair) {
        return !components.joins(pair)
                && pair.stream().allMatch(end -> typesBeside(end).contains(Type.LOGIN));
    }

    /** Whether the ends are apart, and each has a login or an email. */
    boolean areTwoPeople(List<String> pair) {
        return !components.joins(pair) && pair.stream().allMatch(this::isSomebodys);
    }

    boolean isSomebodys(String identifier) {
        Set<Type> types = typesBeside(identifier);
        return types.contains(Type.LOGIN) || types.contains(Type.EMAIL);
    }

    private Set<Type> typesBeside(String identifier) {
        return typesByRoot.computeIfAbsent(rootOf(identifier), People::typeOf);
    }

    private static Set<Type> typeOf(String identifier) {
        Set<Type> types = EnumSet.allOf(Type.class);
        types.removeIf(
                type -> !PairNames.haveType(List.of(identifier), type.name().toLowerCase(Locale.ROOT)));
        return types;
    }
}

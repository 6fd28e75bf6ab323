package io.idgraph.connectors.file;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** Which login was seen with which phone. A login is a hash of 64 bits, since two that agree let a guest be merged. */
final class PhoneSightings {
    /** Stands for two logins or more, and so differs even from itself. */
    private static final long SEVERAL = 0;

    interface Visitor {
        void visit(long phone, long login);
    }

    private final Long2LongMap logins = new Long2LongOpenHashMap();

    void add(long phone, long login) {
        logins.put(phone, hasAnotherLogin(phone, login) ? SEVERAL : login);
    }

    void forEach(Visitor visitor) {
        logins.long2LongEntrySet().forEach(entry -> visitor.visit(entry.getLongKey(), entry.getLongValue()));
    }

    boolean hasAnotherLogin(long phone, long login) {
        return logins.containsKey(phone) && (login == SEVERAL || logins.get(phone) != login);
    }
}

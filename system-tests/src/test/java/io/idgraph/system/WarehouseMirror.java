package io.idgraph.system;

import io.idgraph.client.Change;
import io.idgraph.client.ChangePage;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;

/** The mirror of docs/recipes.md. */
record WarehouseMirror(Tenant tenant, Connection database) {
    static final String TABLES = """
            CREATE TABLE members (identifier VARCHAR PRIMARY KEY, profile_id VARCHAR NOT NULL);
            CREATE TABLE ids (id VARCHAR PRIMARY KEY, leads_to VARCHAR NOT NULL);
            CREATE INDEX ids_by_target ON ids (leads_to);
            """;

    long load() {
        try (Export export = tenant.export()) {
            sql("DELETE FROM members");
            sql("DELETE FROM ids");
            export.forEach(profile -> {
                String id = profile.profileId();
                profile.identifiers().forEach(member -> sql("INSERT INTO members VALUES (?, ?)", member, id));
                profile.formerIds().forEach(former -> sql("INSERT INTO ids VALUES (?, ?)", former, id));
                sql("INSERT INTO ids VALUES (?, ?)", id, id);
            });
            return export.asOf();
        }
    }

    long advance(long after, Duration wait) {
        try {
            ChangePage page = tenant.changePage(after, wait);
            page.changes().forEach(this::apply);
            return page.asOf();
        } catch (IdgraphException e) {
            if (e.status() != 410) {
                throw e;
            }
            return load();
        }
    }

    void apply(Change change) {
        change.removed().forEach(member -> sql("DELETE FROM members WHERE identifier = ?", member));
        change.moved().forEach((member, id) -> {
            sql("DELETE FROM members WHERE identifier = ?", member);
            sql("INSERT INTO members VALUES (?, ?)", member, id);
        });
        for (String id : change.to()) {
            if (!change.from().contains(id)) {
                sql("INSERT INTO ids VALUES (?, ?)", id, id);
            }
        }
        if (change.kind().equals("merged")) {
            String survivor = change.to().get(0);
            change.from().forEach(id -> sql("UPDATE ids SET leads_to = ? WHERE leads_to = ?", survivor, id));
        }
        change.redirects().forEach((old, id) -> {
            sql("DELETE FROM ids WHERE id = ?", old);
            if (id != null) {
                sql("INSERT INTO ids VALUES (?, ?)", old, id);
            }
        });
    }

    void sql(String statement, String... values) {
        try (PreparedStatement prepared = database.prepareStatement(statement)) {
            for (int i = 0; i < values.length; i++) {
                prepared.setString(i + 1, values[i]);
            }
            prepared.execute();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}

/** Makes tenants from an archive: a snapshot, the log that follows it, a leap, and then the name. */
package io.idgraph.backup.restore;

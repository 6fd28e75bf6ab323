/** Finds tenants that cannot go on, sets them aside, and rebuilds them from their logs. */
package io.idgraph.backup.recovery;

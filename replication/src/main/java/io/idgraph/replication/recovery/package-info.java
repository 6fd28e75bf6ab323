/**
 * How a replica that may have forgotten something comes to count again. Start at
 * {@link io.idgraph.replication.recovery.Admission}.
 */
package io.idgraph.replication.recovery;

/** Where shards, replicas, leaders and tenants should be, as pure functions of what was observed. */
package io.idgraph.control.placement;

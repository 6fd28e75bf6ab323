/** Simulated tenants and clients, which record their history for the checker. */
package io.idgraph.simulator.traffic;

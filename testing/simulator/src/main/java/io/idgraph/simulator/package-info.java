/**
 * Runs whole clusters under seeded faults, and checks what their clients saw.
 *
 * <p>A seed picks a small cluster, a few tenants with few identifiers, and a subset of the faults. Clients fight over
 * those identifiers while the faults overlap. After healing, the cluster must be whole within a minute, and the checker
 * judges every answer. A seed also fails if a group has two proven leaders, a task throws, a node logs an error, or an
 * undisturbed node takes over 8 seconds to answer. The faults stay within the promises: only one node at a time forgets
 * synced data.
 *
 * <p>A <i>drill</i> goes beyond them. It loses shards and whole clusters, takes an operator's steps, and demands that:
 *
 * <ul>
 *   <li>within one cluster ID and generation, nothing acknowledged is lost;
 *   <li>only a token changes a node's cluster ID, and two clusters never talk;
 *   <li>a tenant that serves equals the model at a prefix of its log;
 *   <li>no position or profile ID has two meanings;
 *   <li>confirmed revocations and deletions hold, as far as the manual promises;
 *   <li>records are freed only after a whole replacement, or on command;
 *   <li>a shard whose own nodes are up and sound serves.
 * </ul>
 */
package io.idgraph.simulator;

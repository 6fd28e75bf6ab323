/**
 * Where shards, replicas, leaders and tenants should be, as pure functions of what was observed. docs/design.md has the
 * outline, and these are its bounds:
 *
 * <ul>
 *   <li>The size at which a tenant is spread, 2 GiB, is at most 35% of a node, and at least a loop's share of a full one.
 *   <li>A starved machine loses a replica only if it has been starved for twice as long as its cell's usual machine,
 *       plus the time to copy that replica there and back. Starved time is forgotten with a half-life of ten minutes.
 *       No machine is relieved while over a third are starved.
 *   <li>A busy home gets loops to itself only if it has more work than an average loop, and its leader is 40% busy. At
 *       most a quarter of a cell's loops are kept so, and none with three machines.
 * </ul>
 */
package io.idgraph.control.placement;

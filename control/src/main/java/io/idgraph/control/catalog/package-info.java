/**
 * The catalog, which is all that the control group stores: nodes, shards, tenants and keys. Start at {@link
 * io.idgraph.control.catalog.Catalog}.
 *
 * <ul>
 *   <li>The catalog is a pure function of its changes, so the group's replicas and every node's copy differ only in how
 *       far they have got.
 *   <li>A change that no longer makes sense does nothing, so any change may be proposed twice.
 *   <li>Each change raises the version. After a loss the version and the next IDs jump ahead, so two histories never
 *       share one.
 *   <li>A tenant's deletion is kept for ever, so that no restore undoes it.
 * </ul>
 */
package io.idgraph.control.catalog;

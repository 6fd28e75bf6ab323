/**
 * Every node's side of control: its copy of the catalog, its heartbeats, and the time that the cluster agrees on.
 *
 * <ul>
 *   <li>The copy only moves forward, and is kept on disk. A node serves from it while the control group is down.
 *   <li>A node takes API keys only while its copy was lately confirmed as current, so a minority that is cut off stops
 *       taking revoked keys.
 *   <li>Events are dated by the time that most clocks show, so one wrong clock dates none.
 * </ul>
 */
package io.idgraph.control.node;

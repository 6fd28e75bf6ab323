/** What the control group stores, and the changes to it. */
package io.idgraph.control.catalog;

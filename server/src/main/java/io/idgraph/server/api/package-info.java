/** The API's routes, who may call them, and their JSON. */
package io.idgraph.server.api;

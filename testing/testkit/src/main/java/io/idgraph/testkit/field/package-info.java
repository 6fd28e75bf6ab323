/** The benchmark of field traffic: collectors and single lookups on a fixed timetable, with every answer checked. */
package io.idgraph.testkit.field;

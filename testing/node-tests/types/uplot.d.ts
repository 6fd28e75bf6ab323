// Nodes serve this file of the console from uPlot's jar.
export { default } from "uplot";

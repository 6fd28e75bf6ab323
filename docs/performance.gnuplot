# Draws performance.svg from performance.csv: cd docs && gnuplot performance.gnuplot
# The background is opaque, so that the plot is legible on a dark page too.
set terminal svg size 900,300 font "sans-serif,14" background "white"
set output "performance.svg"
set datafile separator comma columnheaders
set border 3
set tics nomirror
set ytics scale 0
set grid xtics
set xrange [0:*]
set yrange [3.6:-0.6]
set style fill solid noborder
set pointintervalbox 0
unset key

array titles[3] = ["Server CPU for an event, µs", "p99 to acknowledge, ms", "p99 to look up, ms"]
array steps[3] = [5, 50, 4]
name(text) = panel == 1 ? text : ""
set multiplot layout 1,3 margins 0.19, 0.98, 0.12, 0.72 spacing 0.04 \
    title "400,000 events a second on six nodes of two cores: the median and range of three runs"
do for [panel = 1:3] {
    median = 3 * panel - 1
    set title titles[panel]
    set xtics steps[panel]
    plot "performance.csv" \
        using (column(median)):0:(0):(column(median)):($0 - 0.32):($0 + 0.32):($0 == 0 ? 0xe8a06b : 0x6cb0f5) \
            :ytic(name(strcol(1))) with boxxyerror linecolor rgb variable, \
        "" using (column(median)):0:(column(median + 1)):(column(median + 2)) \
            with xerrorbars pointtype -1 linewidth 1.5 linecolor "black"
}
unset multiplot

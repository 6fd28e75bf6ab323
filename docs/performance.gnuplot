# Draws performance.svg from performance.csv: cd docs && gnuplot performance.gnuplot
# The background is opaque, so that the plot is legible on a dark page too.
set terminal svg size 900,330 font "sans-serif,14" background "white"
set output "performance.svg"
set datafile separator comma columnheaders
set datafile missing NaN
set border 3
set tics nomirror
set grid ytics
set xtics 200
set xrange [0:*]
set xlabel "Thousand events a second"
set offsets 0, 20, 0, 0
set key bottom left reverse Left samplen 2
set style data linespoints
set linetype 1 linecolor "#0969da" linewidth 2.5 pointtype 7 pointsize 0.7
set linetype 2 linecolor "#bc4c00" linewidth 2.5 pointtype 5 pointsize 0.7 dashtype 2

array titles[3] = ["Server CPU for an event, µs", "p99 to acknowledge, ms", "p99 to look up, ms"]
set multiplot layout 1,3 title \
    "Crossed points did not keep up: idgraph saved 395,000 a second, and Valkey fell seconds behind"
set yrange [0:*]
do for [panel = 1:3] {
    set title titles[panel]
    plot for [name in "idgraph Valkey"] "performance.csv" \
        using ($1 / 1000):(strcol(2) eq name ? column(panel + 2) : NaN) title name, \
        "" using ($1 / 1000):(strcol(6) eq "no" ? column(panel + 2) : NaN) \
        with points pointtype 2 pointsize 1.6 linewidth 1.5 linecolor "black" notitle
    set logscale y
    set yrange [1:*]
    unset key
}
unset multiplot

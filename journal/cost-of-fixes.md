# What the fixes of 0.4.0 cost

Release builds of `513bcd4` (0.3.0) and `23ea81aa` ran alternately, three times each, on an idle 32-core AMD EPYC virtual machine. Cells list every run. Nothing was tuned.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Commit of one small file, ms | 13.0, 15.6, 12.8 | 15.2, 15.4, 15.5 |
| Catch-up of 300,000 operations, s | 0.95, 0.77, 0.76 | 0.80, 0.89, 0.70 |
| The same by a daemon | 0.75, 0.72, 0.70 | 0.76, 0.88, 0.68 |
| Unchanged reconnect of 8 repositories over UDP, round trips of 600 ms | 1.04, 1.04, 1.04 | 1.05, 1.04, 1.05 |
| The same with 90 operations up and 500 down | 2.13, 2.11, 2.11 | 2.13, 2.10, 2.11 |
| Unchanged reconnect of 500 repositories | 1.31, 1.31, 1.36 | 1.55, 1.36, 1.42 |
| The same with those operations | 2.80, 2.71, 2.68 | 2.85, 2.76, 2.83 |
| Unchanged reconnect of 500 repositories over TCP | 2.28, 2.25, 2.27 | 2.40, 2.38, 2.35 |

A commit has two more fsyncs, and its median is 2.4 ms longer, which is inside 0.3.0's range. A reconnect of 500 repositories takes about 70 ms longer. The other differences are within the noise.

The commit is the mean of 200 runs of `echo N >note.txt; gannet commit` in a new repository. The rest is `gannet-bench shapes --only catch-up,reconnect --repeats 1`.
Each file in `bugs/` states its own fix's cost in availability and format.

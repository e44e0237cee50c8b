# Bugs: load generator

| Bug | Found by |
|---|---|
| A test rewrote its workload file while a host process was reading it. The empty file is a valid workload, so that host ran the defaults. | `merge` refused the two records as different workloads. |

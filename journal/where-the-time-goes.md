# Where the time goes

## The question for many machines

How long do work and media take in `workloads/field-season.toml` at full size, against the links' floors, and where does that time go?

One machine cannot answer it. The 14,000 homes hold 4.3 billion operations and 148 million working files, about 2.7 TB (`gannet-bench size`),
and 32 cores with 70 GB of disk run about 300 of those daemons. A smaller scale also shrinks the busiest repositories and the relay's load.
The smallest set of machines that holds it is 230 hosts with 24 GB of disk each, and one relay of 8 cores.

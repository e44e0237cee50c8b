# Checks of 0.5.0

A tester who wrote none of the product's code made these checks, on real processes.

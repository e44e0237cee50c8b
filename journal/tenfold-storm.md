# The tenfold storm on one relay

## Question

Does one relay serve 60,000 reconnects in ten minutes, at what load does it give way, and why? The development machine was too busy for valid timings, so this ran on one other machine of 32 cores.

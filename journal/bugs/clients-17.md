# clients-17: Each daemon of a site downloaded the same change

- **Found by** the independent tester of the clients.
- **Showed.** Three connected daemons moved up to 3.9 copies of a batch of small files over the uplink.
- **Cause.** A daemon that led before it found its neighbours had subscribed to the relay's updates. Only its next exchange ends a subscription, and the updates made that exchange unnecessary.
- **Fix.** The scheduler records subscriptions, and requests one exchange when a neighbour of a higher rank appears. A device that has taken over from a connected neighbour does not subscribe. It works with a relay of 0.3.0. Cost: one `Follow` per repository when a leader is displaced, and a round trip per change after a takeover.
- **Tests.** `regressions/network/site_downloads_each_change_once_per_daemon.py` (now 1.1 copies); `displaced_leader_ends_its_subscription_with_one_exchange`.

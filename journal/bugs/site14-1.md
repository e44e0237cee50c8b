# site14-1: A leader that lost its route held up its followers' downloads for 85 s

- **How it showed.** Four daemons on 200 kB/s and 500 ms. The leader lost its default route during a download and stayed on the local network. Undisturbed, the case takes 10 s.
- **Cause.** A ping that could not be sent never counted as overdue, so the leader did not give up its connection. Followers had measured no capacity, and assumed 4 kB/s for their timeouts.
- **Fix.** Such a connection counts as overdue. A follower takes the rate from its own connection. The case takes 23 to 30 s.
- **Test.** `follower_without_a_capacity_takes_its_timeouts_from_its_connection` covers the followers' timeouts. No test covers the lost route.

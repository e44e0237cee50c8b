# sim13-1: A conflict copy stayed for good after an interrupted checkout

- **Found by** the directory simulation, in 4 of its first 1,000 seeds.
- **How it showed.** After a kill or power loss, a copy remained on one device although its conflict had ended. No sync removed it.
- **Cause.** The copy's record was durable and the checkout's cursor was not. A copy that appears and disappears between two cursors is in no list of changed paths.
- **Fix.** A copy's record stays pending unless the same transaction stores the cursor. Cost: the next plan examines that path once more.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`

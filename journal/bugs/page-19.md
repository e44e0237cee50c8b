# Nine smaller false statements of the page

- **Found by** the tester of the page, in Chromium.
- **How it showed.** See the docstring of each check in the script.
- **Cause.** Most were fixed texts that did not fit every case.
- **Fix.** Eight are fixed, and **the time with two relays is still open.**
  - The texts about the budget, a differing cell, a freed small file, a lowered role and a removed device's old link say what happens.
  - A restore refuses a file that a program has open for writing, unless it is a database. That applies to `gannet restore` too.
  - A removed device shows that, and creates no invitation on the page. The later clicks of a double click are ignored.
  - Create asks before it creates the parents of a recovery directory.
  - With two relays, the time covers the uploads to both, so it is too long and never too short. A fix must count each root once across connections, and stop counting it at the first receipt. That was not tried.
- **Test.** `crates/gannet-cli/tests/regressions/page/smaller_false_statements.py`

# Limits were saved with another meaning

- **Found by** the tester of the page, in Chromium.
- **How it showed.** `1,5` became 15 MB, `2 GB` became 2 MB, and `abc` removed the budget.
- **Cause.** A `type="number"` field drops other characters as they are typed.
- **Fix.** A text field takes either decimal mark and a unit. Anything else is refused, as are bits and the ambiguous `1,500`.
- **Test.** `crates/gannet-cli/tests/regressions/page/limits_are_saved_with_other_meaning.py`

# A member used up another person's link

- **How it showed.** She was renamed, took the role of the link, and its invitee could not join.
- **Cause.** A join did not look at the memberships that the device had.
- **Fix.** It refuses, before it writes anything, if the device is a member of one of the repositories under another name, or gains nothing from a link without a name. The page asks, and the command takes `--force`.
- **Test.** `crates/gannet-cli/tests/regressions/page/member_uses_up_link_of_another_person.py`

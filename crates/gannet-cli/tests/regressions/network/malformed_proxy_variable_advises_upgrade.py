# Bug: record9-1
"""ST-5, NE-2: the hint for a malformed HTTPS_PROXY is "install the same version of Gannet on both sides".

--control mistypes GANNET_TRANSPORT instead, for which the hint is "correct or unset the variable".
"""

from file_driver import *

root = create_root()
[alice] = create_team(root, Relay(root), ["alice"])
variables = ["GANNET_TRANSPORT=htps"] if IS_CONTROL else ["GANNET_TRANSPORT=https", "HTTPS_PROXY=http://127.0.0.1:80x80"]
result = alice.run_command("sync", expected=(1,), prefix=["env", "-u", "https_proxy", "NO_PROXY=", "no_proxy=", *variables])
require_condition(variables[-1].split("=")[0] in result.text, f"the error does not name the variable: {result.text}")
report_result("same version" not in result.text, "an error that advises no other version of Gannet", result.text)

"""`file_driver`, with headless Chromium and helpers for devices that have several repositories."""

import pathlib
import random
import re
import select
import sys

from file_driver import *

TIMEOUT_S = 90
CHROMIUM_OPTIONS = [
    "--headless",
    "--remote-debugging-pipe",
    "--disable-gpu",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-quic",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--no-sandbox",
]
# Counts the page's running POST requests, so that a script can wait for the end of an action that has no visible result.
COUNT_REQUESTS = """{
    const send = window.fetch;
    window.requestCount = 0;
    window.fetch = (url, options) => {
        if (options?.method !== "POST") return send(url, options);
        window.requestCount++;
        return send(url, options).finally(() => window.requestCount--);
    };
}"""
DIALOG, MESSAGE = "document.querySelector('dialog[open] p')?.innerText", "document.querySelector('.message p')?.innerText"
IS_IDLE = "window.requestCount === 0 && !document.querySelector('[aria-disabled=true]')"


def has_option(name):
    return name in sys.argv


def wait_for_value(get_value, description):
    """Returns the first true result of get_value(). A timeout is a failed set-up."""
    values = []
    require_condition(wait_until(lambda: values.append(get_value()) or values[-1], TIMEOUT_S), f"timed out waiting for {description}")
    return values[-1]


def generate_bytes(seed, length):
    return random.Random(seed).randbytes(length)


class Browser:
    """One tab on the page of `device`, driven over the DevTools protocol on a pipe."""

    def __init__(self, device, **route):
        # Chromium reads requests from descriptor 3 and writes responses to descriptor 4.
        script = 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1'
        arguments = ["sh", "-c", script, "sh", *CHROMIUM_OPTIONS, f"--user-data-dir={device.root / 'chromium'}"]
        self.process = spawn_process(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        # Closing the pipe makes Chromium stop all its processes.
        atexit.register(lambda: self.process.communicate(timeout=TIMEOUT_S))
        self.device, self.buffer, self.request_id, self.session = device, b"", 0, {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", targetId=target["targetId"], flatten=True)
        self.call_method("Page.enable")
        self.call_method("Page.addScriptToEvaluateOnNewDocument", source=COUNT_REQUESTS)
        self.open_screen(**route)

    def call_method(self, method, **parameters):
        self.request_id += 1
        request = {"id": self.request_id, "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(request).encode() + b"\0")
        self.process.stdin.flush()
        while True:
            while b"\0" not in self.buffer:
                data = os.read(self.process.stdout.fileno(), 1 << 16)
                require_condition(data, f"Chromium exited during {method}")
                self.buffer += data
            data, self.buffer = self.buffer.split(b"\0", 1)
            message = json.loads(data)
            if message.get("id") == self.request_id:
                require_condition("error" not in message, f"{method} failed: {message}")
                return message["result"]

    def evaluate_script(self, expression):
        """Returns the value of a JavaScript expression, or None if it throws."""
        result = self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        return None if "exceptionDetails" in result else result["result"].get("value")

    def wait_for_script(self, expression):
        try:
            return wait_for_value(lambda: self.evaluate_script(expression), expression)
        except SetUpError:
            print(f"the page shows:\n{self.get_text()}")
            raise

    def open_screen(self, repository=None, **route):
        """Opens a screen, of the repository with that name if there is one, and waits until it has loaded."""
        if repository:
            route["repository"] = self.device.get_repository_id(repository)
        self.device.query_page("setup")
        self.call_method("Page.navigate", url="about:blank")
        self.call_method("Page.navigate", url=f"{self.device.page_url}/#{urllib.parse.urlencode(route)}")
        self.wait_for_script("document.querySelector('main').innerText && !document.querySelector('[aria-busy]')")

    def get_text(self):
        return self.evaluate_script("document.body.innerText") or ""

    def wait_for_text(self, pattern):
        """Returns the visible text once it matches the regular expression `pattern`."""
        return self.wait_for_script(f"new RegExp({json.dumps(pattern)}).test(document.body.innerText) && document.body.innerText")

    def focus_element(self, expression):
        self.wait_for_script(f"{{ const element = {expression}; element.focus(); document.activeElement === element }}")

    def press_enter(self):
        for kind in ("keyDown", "keyUp"):
            self.call_method("Input.dispatchKeyEvent", type=kind, key="Enter", text="\r", windowsVirtualKeyCode=13)

    def focus_control(self, prefix):
        """Focuses the last enabled control whose accessible name starts with `prefix`."""
        self.focus_element(
            f"""[...document.querySelectorAll('a, button')].findLast((control) =>
                (control.ariaLabel ?? control.textContent).startsWith({json.dumps(prefix)}) && control.ariaDisabled !== 'true')"""
        )

    def activate_control(self, prefix):
        self.focus_control(prefix)
        self.press_enter()

    def fill_field(self, name, text):
        self.focus_element(f"document.querySelector('[name={name}]')")
        self.evaluate_script("document.activeElement.select()")
        for character in text:
            self.call_method("Input.dispatchKeyEvent", type="char", text=character)

    def read_dialog(self):
        return self.wait_for_script(DIALOG)

    def confirm_dialog(self):
        """Confirms the next dialog, and returns its question."""
        question = self.read_dialog()
        self.focus_element("document.querySelector('dialog[open] .primary')")
        self.press_enter()
        return question

    def wait_for_action(self):
        """Waits until the running action has ended, and returns its message."""
        self.wait_for_script(IS_IDLE)
        return self.evaluate_script(MESSAGE) or ""


class PageDevice(Device):
    """A device whose name is `name`, and whose repositories are in the subdirectories of `root` with their names."""

    def __init__(self, root, name):
        super().__init__(root, name)
        self.directory = self.root
        self.run_command("device", "name", name)

    def create_repository(self, name, relay, *arguments):
        relay_arguments = ["--relay", relay.url] if relay else []
        self.run_command("init", name, "--member-name", "Alice", *relay_arguments, *arguments)

    def get_repository_id(self, name):
        return next(repository["repository_id"] for repository in self.list_repositories() if repository["name"] == name)

    def get_remote_name(self, repository):
        return self.get_json("-C", repository, "remote", "list")["remotes"][0]["name"]

    def sync_all(self, expected=(0,)):
        self.run_command("sync", "--all", expected=expected)

    def admit_device(self, device, *arguments):
        """Lets `device` join with the link that the command `arguments` prints, and returns that link."""
        link = self.get_json(*arguments)["invitation"]
        self.sync_all()
        device.run_command("join", link, "--into", device.root)
        self.sync_all()
        return link

    def invite_device(self, device, repository, name, role="writer"):
        return self.admit_device(device, "invite", "create", repository, "--name", name, "--role", role)

    def link_device(self, device):
        return self.admit_device(device, "device", "link")

    def get_role(self, repository, device):
        """Returns the role of `device` as this device knows it, or None if it is no member."""
        members = self.get_json("-C", repository, "member", "list")["members"]
        return next((member["role"] for member in members if member["key"] == device.key), None)

    def count_open_invitations(self, repository):
        invitations = self.get_json("-C", repository, "invite", "list")["invitations"]
        return sum(invitation["state"] == "open" for invitation in invitations)

    def query_page(self, resource, method="GET", **parameters):
        """Returns the body of a call that must succeed."""
        status, body = self.call_page(method, resource, **parameters)
        require_condition(status == 200, f"{self.name}: {method} {resource} returned {status}: {body}")
        return body

    def wait_for_problem(self, kind):
        """Returns the page's status document once a repository has the problem `kind`."""

        def find_document():
            document = self.query_page("status.json")
            return any(problem["kind"] == kind for item in document["repositories"] for problem in item["problems"]) and document

        return wait_for_value(find_document, f"the problem {kind}")

    def wait_until_safe(self):
        wait_for_value(lambda: all(item["verdict"] == "safe" for item in self.query_page("status.json")["repositories"]), "`safe`")

    def approve_purge(self, repository):
        """Confirms "Review the purge", and returns its question."""
        repository_id = self.get_repository_id(repository)
        status, body = self.call_page("POST", "approve-purges", repository=repository_id)
        require_condition(status == 409, f"approve-purges returned {status}, expected a question: {body}")
        question = json.loads(body)
        self.query_page("approve-purges", "POST", repository=repository_id, **{question["flag"]: "true"})
        return question["text"]


def create_devices(*names):
    """Returns a new root, a relay and one device per name."""
    root = create_root()
    return root, Relay(root), *(PageDevice(root, name) for name in names)


def create_recovery_key(root):
    """Returns the home of a new recovery key, and the options of `init` that name it."""
    recovery = Device(root, "recovery")
    return recovery.home, ["--recovery-key", recovery.key]


def edit_concurrently(alice, bob, path, base, *versions):
    """Shares `base`, and then syncs one concurrent version by each device."""
    alice.write_file(path, base)
    for device in (alice, bob):
        device.sync_all()
    for device, version in zip((alice, bob), versions):
        device.write_file(path, version)
    for device in (alice, bob, alice):
        device.sync_all(expected=None)

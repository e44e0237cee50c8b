# HTTPS, and the choice of a route

**Problem.** Behind an HTTP proxy, or where only TLS to port 443 passed, nothing synced. The TLS transport could not help: it needed an
environment variable, spoke no CONNECT, and its raw public keys cannot cross a reverse proxy. The race between UDP and TCP also failed as a
whole when a router rejected TCP, sent the first flight twice behind a TCP accelerator, and tried UDP on one address only.

## The layers

Round trips to the first answer, counting TCP's or CONNECT's. They are counted from the protocols; only the last option was built.

| Option | Round trips | Verdict |
|---|---|---|
| Noise after the WebSocket upgrade | 4 | One more than needed. |
| Messages sent right behind the upgrade request | 3 | RFC 6455 forbids it, so each proxy may treat them differently. |
| TLS 0-RTT | 2 | rustls cannot store a client's tickets, and reverse proxies disable it by default. |
| **The stream's first 4,800 bytes in a header of the upgrade request** | 3 | Conforms, and passes squid 5.7 and nginx 1.22. The rest of a longer flight waits one round trip. |

tokio-tungstenite frames the messages, hyper sends CONNECT, and hyper-util reads `HTTPS_PROXY` and `NO_PROXY`. Certificates are not checked, because
Noise authenticates inside. That removes the relay's certificate options and a root store, and lets a proxy that inspects TLS pass. TLS 1.2 had to be
enabled for older web servers. Every TCP listener tells the protocols apart by the first two bytes, so `--https` is only a second port.

## The route

- One route carries the first flight. A late UDP answer makes TCP send only its 141-byte handshake, where it used to wait a round trip and then send
  everything. Behind an accelerator, the copy fell from 3,482 bytes to under 200 (`tcp_accelerator_gets_no_copy_of_the_first_flight`). Where UDP is dropped, the first sync
  takes 3.25 round trips instead of 3, and later ones 2, because the route is remembered.
- A remembered route must not stick. With TCP remembered, a one-byte UDP probe leaves before the SYN, and the first answer decides. Both ways take 2 round trips.
- A rejection cannot fail the sync at once, since another protocol may be crossing a slow link. The cost is that a relay that is down behind a firewall that hides ICMP
  is reported after 10 s.
- A change of the local address was first detected inside the UDP endpoint. TCP had the same fault, so one check now serves all protocols.

**Wrong turn.** The first test of an address change used source NAT on the sending host. Segmented UDP sends then reached the relay's interface and not its socket, and
the client fell back to TCP before the address changed. The test now changes a local route.

## The limit, and the feature

The benchmark compared the proxy group with plain TCP. Its baseline now passes tinyproxy, TLS and an upgrade. With `field-day.toml`'s groups
of one device, short windows and two seeds, the worst work times were 1,162 and 1,119 ms against limits of 1,555 and 1,693 ms. The group
with TCP only took 2,308 and 2,670 ms against 3,316 and 2,881. A third seed on a loaded machine missed behind the proxy: 883 against 830 ms.
The proxy group's median stayed at 3.6 to 4.3 floors.

**Wrong guess.** A small push through the proxy takes about 8 round trips from the site's first packet, where the layers need 3 or 4. A tunnel
whose SYN was repeated during the outage should start with a window of one segment, so such a tunnel was replaced before use. The median
went from 558 to 573 ms, the latter under load, and the change was dropped. [The causes](short-path.md#https) were a TLS retry and Nagle's algorithm in the proxy.

The cargo feature `https` holds rustls, rcgen, hyper and tungstenite. Without it, `cargo tree -p gannet -e normal` lists 168 packages instead of 197.

## The signing key is also the Noise key

Section 14 of the Noise specification says that a static key's use outside Noise needs careful analysis. With the TLS transport gone, a relay's key is used only in
Noise. A device's key also signs operations.

| Option | Cost |
|---|---|
| A separate Noise key, certified by the signing key, as libp2p does | 95 more bytes in every packet that carries the request, and a signature check per handshake. A URL pins only the signing key, so a peer's Noise key would cost a round trip to learn. |
| **Keep it** | The argument below. |

Noise uses the secret only for X25519 results that go straight into HKDF, after small-order keys are rejected. Thormarker ("On using the same key pair for Ed25519 and an
X25519 based KEM", IACR ePrint 2021/509) proves joint security for that use in the random oracle model. I read descriptions of the paper, not the paper. libsodium documents the same
conversion, and both it and ed25519-dalek advise separate keys where possible. No published proof covers Noise IK itself, so this is an argument and deserves outside review.

## The limit, with more seeds

Seeds 310 to 312 met the limit in both groups on idle cores ([figures](../docs/performance.md#links)). The airport's margin is thin where a lost SYN, which costs 2.1 s, meets no large catch-up in the baseline.
Seeds 302 to 304 ran with the earlier code on a machine at six times its capacity. There the proxy group missed once, with 1,568 against 1,072 ms.
